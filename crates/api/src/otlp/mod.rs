//! Writing stored spans as OTLP, straight from their bytes.

mod json;
mod protobuf;
mod tidy;

pub(crate) use backtrail_model::schema::{RESOURCE, SCOPE, SPAN};
pub(crate) use json::{Dialect, Json};
pub(crate) use protobuf::{Protobuf, bytes_of, text_array, write_attribute, write_resource_spans};
pub(crate) use tidy::{non_finite_as_text, tidy};
