//! Seeded simulator of the Tercet state machines.
