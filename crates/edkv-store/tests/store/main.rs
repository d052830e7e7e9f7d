//! The store, through its public interface.

mod against_redis;
mod leader;
mod limits;
mod model;
mod scanning;
mod specs;
mod speculation;
mod work;
