//! Parks a thread that the finalizing interpreter ends, before glibc's `pthread_exit` unwinds any of its frames.
//!
//! Any decrement of a reference count can run a `__del__` that blocks, so no guard around single calls covers all cases.

#![expect(unsafe_code, reason = "the process aborts otherwise; see journal/bugs/python-lifecycle/exit-abort.md")]

use std::ffi::{c_int, c_void};
use std::ptr;

use crate::exit::{is_exiting, park_forever};

/// Space for `struct _pthread_cleanup_buffer`, which has three pointers and an `int`.
type CleanupBuffer = [usize; 4];

unsafe extern "C" {
    fn _pthread_cleanup_push(buffer: *mut CleanupBuffer, routine: extern "C" fn(*mut c_void), argument: *mut c_void);
    fn _pthread_cleanup_pop(buffer: *mut CleanupBuffer, execute: c_int);
}

/// glibc runs a handler once the unwinding has left the frame of its buffer, and so first of all if that is not on the stack.
struct ExitHandler(*mut CleanupBuffer);

impl ExitHandler {
    fn new() -> Self {
        extern "C" fn park_if_exiting(_: *mut c_void) {
            if is_exiting() {
                park_forever();
            }
        }

        let buffer = Box::into_raw(Box::default());
        // SAFETY: `buffer` has the size and the alignment of the structure, and lives until `drop` has removed it.
        unsafe { _pthread_cleanup_push(buffer, park_if_exiting, ptr::null_mut()) };
        Self(buffer)
    }
}

impl Drop for ExitHandler {
    fn drop(&mut self) {
        // SAFETY: `new` has allocated and registered the buffer in this thread, which is ending and so has no later one.
        unsafe {
            _pthread_cleanup_pop(self.0, 0);
            drop(Box::from_raw(self.0));
        }
    }
}

/// Registers the handler for the rest of this thread's life.
pub fn register_exit_handler() {
    thread_local!(static HANDLER: ExitHandler = ExitHandler::new());
    _ = HANDLER.try_with(|_| ());
}
