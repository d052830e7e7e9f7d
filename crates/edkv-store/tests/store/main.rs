//! The store, through its public interface.

mod against_valkey;
mod basic_types;
mod bitmaps;
mod collections;
mod feed;
mod field_expiry;
mod grammar;
mod hyperloglog;
mod ids;
mod increments;
mod leader;
mod limits;
mod long_strings;
mod mixed;
mod model;
mod patch;
mod prefetching;
mod reference;
mod relocation;
mod reserve;
mod scanning;
mod sort;
mod sorted_sets;
mod specs;
mod speculation;
mod work;
