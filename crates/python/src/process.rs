//! The program in which Python runs, which may be a server that embeds it.
#![allow(unsafe_code)]

use std::collections::HashMap;
use std::ffi::OsString;
use std::sync::OnceLock;

use pyo3::ffi;
use pyo3::prelude::*;

/// Whether this is the interpreter that asked first. The module's classes and statics serve only one.
#[pyfunction]
pub fn claim_interpreter() -> bool {
    static OWNER: OnceLock<i64> = OnceLock::new();
    // SAFETY: Python calls this function with the GIL held.
    let interpreter = unsafe { ffi::PyInterpreterState_GetID(ffi::PyInterpreterState_Get()) };
    *OWNER.get_or_init(|| interpreter) == interpreter
}

/// uWSGI makes its Python module only after `sitecustomize` has run, so it is known by a function of its own.
#[pyfunction]
pub fn is_in_uwsgi() -> bool {
    // SAFETY: the name ends with a zero, and the address is not used.
    !unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"uwsgi_fork".as_ptr()) }.is_null()
}

/// What a child would inherit. Unlike `os.environ`, it has what C code and `os.putenv` have set.
#[pyfunction]
pub fn environment() -> HashMap<OsString, OsString> {
    std::env::vars_os().collect()
}
