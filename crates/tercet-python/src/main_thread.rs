//! Runs a Python function in the main thread, between two of its bytecode instructions.

use std::ffi::{c_int, c_void};

use pyo3::prelude::*;
use pyo3::types::PyTuple;

use crate::exit::call_python;

/// Has no effect if the interpreter's queue of such calls is full.
#[pyfunction]
#[expect(unsafe_code, reason = "PyO3 has no wrapper of `Py_AddPendingCall`")]
pub fn call_in_main_thread(function: Bound<'_, PyAny>) {
    extern "C" fn run_function(pointer: *mut c_void) -> c_int {
        Python::attach(|py| {
            // SAFETY: `pointer` is the reference that `call_in_main_thread` has given up, and this runs once for it.
            let function = unsafe { Bound::from_owned_ptr(py, pointer.cast()) };
            match call_python(&function, PyTuple::empty(py)) {
                Ok(_) => 0,
                // The thread raises it. It can be the `KeyboardInterrupt` of a signal handler.
                Err(error) => {
                    error.restore(py);
                    -1
                }
            }
        })
    }

    let (py, pointer) = (function.py(), function.into_ptr());
    // SAFETY: Any thread may add a pending call. After a failure, `run_function` never runs, so `pointer` is still owned here.
    unsafe {
        if pyo3::ffi::Py_AddPendingCall(Some(run_function), pointer.cast()) != 0 {
            drop(Bound::from_owned_ptr(py, pointer));
        }
    }
}
