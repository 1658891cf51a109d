//! The wall clock.

use std::time::{SystemTime, UNIX_EPOCH};

pub fn read_wall_time_ms() -> i64 {
    match SystemTime::now().duration_since(UNIX_EPOCH) {
        Ok(elapsed) => elapsed.as_millis() as i64,
        Err(error) => -(error.duration().as_millis() as i64),
    }
}
