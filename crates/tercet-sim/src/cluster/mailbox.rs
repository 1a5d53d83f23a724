//! A queue whose items become available at their arrival times.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use tokio::time::{Instant, Sleep, sleep_until};

pub struct Mailbox<T> {
    /// Sorted by arrival time.
    items: VecDeque<(Instant, T)>,
    timer: Pin<Box<Sleep>>,
    waker: Option<Waker>,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), timer: Box::pin(sleep_until(Instant::now())), waker: None }
    }
}

impl<T> Mailbox<T> {
    /// Adds `item`, possibly ahead of items that arrive later.
    pub fn insert(&mut self, arrival_time: Instant, item: T) {
        let index = self.items.partition_point(|(time, _)| *time <= arrival_time);
        self.items.insert(index, (arrival_time, item));
        if let Some(waker) = self.waker.take_if(|_| index == 0) {
            waker.wake();
        }
    }

    /// Adds `item` behind all others.
    pub fn append(&mut self, arrival_time: Instant, item: T) {
        self.insert(self.items.back().map_or(arrival_time, |(last, _)| arrival_time.max(*last)), item);
    }

    /// Ready when the first item has arrived.
    pub fn poll_arrival(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.peek().is_some() {
            return Poll::Ready(());
        }
        self.waker = Some(context.waker().clone());
        let Some(&(arrival_time, _)) = self.items.front() else { return Poll::Pending };
        self.timer.as_mut().reset(arrival_time);
        self.timer.as_mut().poll(context)
    }

    pub fn poll_pop(&mut self, context: &mut Context<'_>) -> Poll<T> {
        self.poll_arrival(context).map(|()| self.pop().expect("the first item has arrived").1)
    }

    /// Returns the first item, if it has arrived.
    pub fn peek(&mut self) -> Option<&mut T> {
        self.items.front_mut().filter(|(time, _)| *time <= Instant::now()).map(|(_, item)| item)
    }

    /// Removes the first item, if it has arrived.
    pub fn pop(&mut self) -> Option<(Instant, T)> {
        self.items.pop_front_if(|(time, _)| *time <= Instant::now())
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }
}
