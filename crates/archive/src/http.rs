//! Carries the S3 client's requests. The library's own transport would add a second HTTP client and TLS stack to the program.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use reqwest::{Body, Certificate, Client};

const CONNECT_LIMIT: Duration = Duration::from_millis(1500);
/// S3 closes a connection that has been idle for about 20 s.
const IDLE_LIMIT: Duration = Duration::from_secs(15);

#[derive(Clone, Debug)]
pub(crate) struct Connector(Client);

impl Connector {
    /// It trusts the system's authorities, and those in the file.
    pub fn new(authorities: Option<&Path>) -> anyhow::Result<Self> {
        let native = rustls_native_certs::load_native_certs().certs;
        let mut roots = Vec::from_iter(native.iter().filter_map(|root| Certificate::from_der(root).ok()));
        if let Some(file) = authorities {
            let read = || anyhow::Ok(Certificate::from_pem_bundle(&std::fs::read(file)?)?);
            roots.extend(read().with_context(|| format!("cannot read AWS_CA_BUNDLE, {}", file.display()))?);
        }
        let client = Client::builder().connect_timeout(CONNECT_LIMIT).pool_idle_timeout(IDLE_LIMIT);
        let client = client.redirect(reqwest::redirect::Policy::none());
        Ok(Self(roots.into_iter().fold(client, |client, root| client.add_root_certificate(root)).build()?))
    }
}

/// Every request to the bucket can be repeated.
fn failure(error: reqwest::Error) -> HttpError {
    let kind = if error.is_connect() { HttpErrorKind::Connect } else { HttpErrorKind::Request };
    HttpError::new_boxed(kind, anyhow::Error::new(error.without_url()).root_cause().to_string().into())
}

#[async_trait]
impl HttpService for Connector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let request = request.map(Body::wrap).try_into().map_err(failure)?;
        let response = http::Response::<Body>::from(self.0.execute(request).await.map_err(failure)?);
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(failure))))
    }
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
