//! gRPC's status codes.

/// By number.
const NAMES: [&str; 17] = [
    "OK",
    "CANCELLED",
    "UNKNOWN",
    "INVALID_ARGUMENT",
    "DEADLINE_EXCEEDED",
    "NOT_FOUND",
    "ALREADY_EXISTS",
    "PERMISSION_DENIED",
    "RESOURCE_EXHAUSTED",
    "FAILED_PRECONDITION",
    "ABORTED",
    "OUT_OF_RANGE",
    "UNIMPLEMENTED",
    "INTERNAL",
    "UNAVAILABLE",
    "DATA_LOSS",
    "UNAUTHENTICATED",
];

pub fn code_name(code: u16) -> Option<&'static str> {
    NAMES.get(usize::from(code)).copied()
}

/// Takes gRPC's `DEADLINE_EXCEEDED`, Connect's `deadline_exceeded` and Go's `DeadlineExceeded` alike.
pub fn code_named(name: &[u8]) -> Option<u16> {
    fn letters(name: &[u8]) -> impl Iterator<Item = u8> {
        name.iter().filter(|&&byte| byte != b'_').map(u8::to_ascii_uppercase)
    }
    let mut names = (0..).zip(NAMES).chain([(1, "CANCELED")]);
    names.find_map(|(code, known)| letters(known.as_bytes()).eq(letters(name)).then_some(code))
}

/// Whether OpenTelemetry's conventions count the code as an error on a server span. The others blame the caller.
pub fn blames_server(code: u16) -> bool {
    matches!(code, 2 | 4 | 12..=15)
}
