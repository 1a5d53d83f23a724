//! Start-time fair queueing of one resource among traffic classes.

use super::{ClassId, ClassSet, ClassTable, MAX_CLASSES};

/// Tracks what each class has used of a resource, such as seconds of CPU time or bytes. Usage divided by weight is a
/// class's *virtual time*, and the class with the lowest is served next.
#[derive(Clone)]
pub struct WeightedShares {
    weights: [f64; MAX_CLASSES],
    virtual_times: [f64; MAX_CLASSES],
    /// The lowest virtual time among the classes that have contended. It never decreases.
    clock: f64,
}

impl WeightedShares {
    /// Creates shares of which nothing is used.
    pub fn new(table: &ClassTable) -> Self {
        let mut weights = [1.0; MAX_CLASSES];
        table.list_classes().iter().for_each(|class| weights[class.get_index()] = table.get_weight(class).into());
        Self { weights, virtual_times: [0.0; MAX_CLASSES], clock: 0.0 }
    }

    /// Returns the class among `candidates` that is furthest behind its share. The heavier one wins a tie.
    pub fn select_class(&self, candidates: ClassSet) -> Option<ClassId> {
        candidates.iter().min_by(|&left, &right| {
            let order = self.get_virtual_time(left).total_cmp(&self.get_virtual_time(right));
            order.then(self.get_weight(right).total_cmp(&self.get_weight(left)))
        })
    }

    /// Records that `contenders` wait for the resource. Of the share that a class has not used, it keeps what it would get
    /// while the lightest contender gets `max_credit`.
    pub fn record_contenders(&mut self, contenders: ClassSet, max_credit: f64) {
        self.limit_credit(contenders, max_credit / self.find_min_weight(contenders));
        self.select_class(contenders).inspect(|&class| self.advance_clock(self.get_virtual_time(class)));
    }

    /// Charges `cost` to `class`. A negative one is a refund.
    pub fn charge_class(&mut self, class: ClassId, cost: f64) {
        self.virtual_times[class.get_index()] += cost / self.get_weight(class);
    }

    /// Returns the weight of `class`.
    pub fn get_weight(&self, class: ClassId) -> f64 {
        self.weights[class.get_index()]
    }

    pub(crate) fn get_virtual_time(&self, class: ClassId) -> f64 {
        self.virtual_times[class.get_index()]
    }

    pub(crate) fn find_min_weight(&self, classes: ClassSet) -> f64 {
        classes.iter().map(|class| self.get_weight(class)).fold(f64::MAX, f64::min)
    }

    pub(crate) fn advance_clock(&mut self, virtual_time: f64) {
        self.clock = self.clock.max(virtual_time);
    }

    /// Leaves each of `classes` at most `max_lag` behind the clock.
    pub(crate) fn limit_credit(&mut self, classes: ClassSet, max_lag: f64) {
        for class in classes.iter() {
            self.virtual_times[class.get_index()] = self.get_virtual_time(class).max(self.clock - max_lag);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic_class::tests::{BATCH, INTERACTIVE, create_table};

    /// Returns what the batch and the interactive class get of `count` services.
    fn serve_classes(shares: &mut WeightedShares, contenders: ClassSet, count: usize) -> [usize; 2] {
        let mut counts = [0; 2];
        for _ in 0..count {
            shares.record_contenders(contenders, 2.0);
            let class = shares.select_class(contenders).unwrap();
            shares.charge_class(class, 1.0);
            counts[class.get_index()] += 1;
        }
        counts
    }

    #[test]
    fn share_by_weight_and_limit_the_credit_of_an_idle_class() {
        let (mut shares, both) = (WeightedShares::new(&create_table(8)), [BATCH, INTERACTIVE].into_iter().collect());
        assert_eq!(serve_classes(&mut shares, both, 900), [100, 800]);
        assert_eq!(serve_classes(&mut shares, BATCH.into(), 1000), [1000, 0]);
        assert_eq!(serve_classes(&mut shares, both, 24 + 90), [10, 24 + 80]);
    }
}
