//! The log under crashes, damage and stale disks, through its public interface.

mod crashes;
mod damage;
mod real_files;
mod reclaiming;
mod rig;
mod space;
mod witness;
