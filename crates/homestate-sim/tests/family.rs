//! Seeds that once failed with the kind `family`.

use homestate_sim::simulate::{Kind, Options, run_seeds};

#[test]
fn drain_waits_for_a_schedule_that_its_store_has_forgotten() {
    let options = Options { add_kinds: vec![Kind::Family], ..Options::default() };
    assert_eq!(run_seeds(2340002792, 1, 1, &options).failures, [].into());
}
