//! Predicts the work of building a dictionary. A peer can choose numbers and tuples whose hashes differ but share a
//! probe sequence, so that each insertion passes most of the earlier keys.
//!
//! The constants and the sequence are those of CPython's `Objects/dictobject.c`.

use pyo3::prelude::*;

use crate::error::to_value_error;

const MIN_SLOT_COUNT: usize = 8;
/// A dictionary that grows gets the first power of two that has this many slots for each of its keys.
const GROWTH_FACTOR: usize = 3;
const PERTURBATION_SHIFT: u32 = 5;

/// One value may cost this many probes, plus `PROBES_PER_INSERTION` for each insertion into a table.
const BASE_PROBE_COUNT: usize = 1 << 22;
const PROBES_PER_INSERTION: usize = 64;

pub struct ProbeBudget(usize);

impl Default for ProbeBudget {
    fn default() -> Self {
        Self(BASE_PROBE_COUNT)
    }
}

impl ProbeBudget {
    /// Charges the insertion of keys with `hashes`, in this order, into each table that their dictionary can have.
    pub fn charge_dictionary(&mut self, hashes: &[isize]) -> PyResult<()> {
        let mut slot_count = MIN_SLOT_COUNT;
        while slot_count < 2 * GROWTH_FACTOR * hashes.len() {
            let mut is_occupied = vec![false; slot_count];
            for &hash in hashes.iter().take(2 * slot_count / 3) {
                let budget = (self.0 + PROBES_PER_INSERTION).checked_sub(insert_hash(&mut is_occupied, hash));
                self.0 = budget.ok_or_else(|| {
                    let key_count = hashes.len();
                    to_value_error(format!(
                        "the {key_count} keys of a map need more than {PROBES_PER_INSERTION} probes each in a Python dict"
                    ))
                })?;
            }
            slot_count *= 2;
        }
        Ok(())
    }
}

/// Returns the number of occupied slots that the insertion has passed.
fn insert_hash(is_occupied: &mut [bool], hash: isize) -> usize {
    let (mask, mut perturbation) = (is_occupied.len() - 1, hash.cast_unsigned());
    let (mut index, mut probe_count) = (perturbation & mask, 0);
    while std::mem::replace(&mut is_occupied[index], true) {
        perturbation >>= PERTURBATION_SHIFT;
        index = (5 * index + 1).wrapping_add(perturbation) & mask;
        probe_count += 1;
    }
    probe_count
}
