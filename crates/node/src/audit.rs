//! The log of who changed what over HTTP. Its lines have the target `backtrail::audit`.

use std::sync::{Arc, Mutex};

use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use futures::TryStreamExt;

use crate::guard::{Caller, is_read, shown_token, text};
use crate::throttled;

/// Names the person behind a bearer token. Tokens are shared, so the name is the caller's own word.
pub const USER_HEADER: &str = "backtrail-user";
const LOGGED_BYTES: usize = 2048;

/// Axum middleware that logs each request that is not a read.
pub(crate) async fn log_changes(request: Request, next: Next) -> Response {
    if is_read(&request) {
        return next.run(request).await;
    }
    let headers = request.headers();
    let user = shown_token(headers).and_then(|(user, _)| user).or_else(|| text(headers, USER_HEADER).map(Into::into));
    let mut entry = Entry {
        user: format!("{:.64}", user.unwrap_or_default()),
        address: request.extensions().get::<Caller>().map(|caller| caller.address.to_string()),
        action: format!("{:.16} {:.200}", request.method().as_str(), request.uri().path()),
        body: Arc::default(),
        status: None,
    };
    let copy = entry.body.clone();
    let copy = move |bytes: &axum::body::Bytes| {
        let mut copy = copy.lock().expect("no holder panics");
        let room = LOGGED_BYTES - copy.len();
        copy.extend(bytes.iter().take(room));
    };
    let response = next.run(request.map(|body| Body::from_stream(body.into_data_stream().inspect_ok(copy)))).await;
    entry.status = Some(response.status());
    drop(entry);
    response
}

/// It is logged when dropped, since a request whose client hangs up may still take effect.
struct Entry {
    user: String,
    address: Option<String>,
    action: String,
    body: Arc<Mutex<Vec<u8>>>,
    status: Option<StatusCode>,
}

impl Drop for Entry {
    fn drop(&mut self) {
        let (Self { user, address, action, .. }, status) = (&*self, self.status.map(|status| status.as_u16()));
        // Anyone can be refused, and must not be able to fill the log.
        if matches!(self.status, Some(StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)) {
            return throttled!(info, user, address, action, status, "refused a change");
        }
        let body = self.body.lock().expect("no holder panics");
        let body = &*String::from_utf8_lossy(&body);
        tracing::info!(target: "backtrail::audit", user, address, action, body, status, "a change was asked for");
    }
}
