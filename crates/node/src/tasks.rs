//! Work on other tasks and threads.

use tokio::task::JoinError;

/// Runs work that may wait for the disk, or is long.
///
/// The thread then hands its empty pages back to the allocator's shared arenas. Otherwise each of dozens of mostly idle
/// threads would keep up to 4 MiB for every size of block that it has used.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let task = tokio::task::spawn_blocking(|| {
        let result = work();
        #[allow(unsafe_code)]
        // SAFETY: any thread may call it at any time, and it frees no block that is in use.
        unsafe {
            libmimalloc_sys::mi_collect(false);
        }
        result
    });
    joined(task.await).await
}

/// A task's result. Its panic is raised again here.
pub async fn joined<T>(result: Result<T, JoinError>) -> T {
    match result.map_err(JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
