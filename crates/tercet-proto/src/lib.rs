//! Sans-IO state machines of the Tercet protocol.
