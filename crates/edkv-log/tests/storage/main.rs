//! The log under crashes, damage and stale disks, through its public interface.

mod bad_sectors;
mod crashes;
mod damage;
mod fixture;
mod increments;
mod marker;
mod member_file;
mod reading_once;
mod real_files;
mod reclaiming;
mod renumbering;
mod sightings;
mod space;
