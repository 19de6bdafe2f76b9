/// This keeps the module loaded after a worker thread has ended, since the SDK's own thread runs on.
fn main() {
    napi_build::setup();
}
