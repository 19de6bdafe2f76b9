//! Keeps the values of named attributes on their host: in spans and sources, and wherever Backtrail repeats them.

mod copies;
mod glance;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use backtrail_model::conceal::is_alias;
use backtrail_model::identity::REDACTED;
use backtrail_model::proto::{Fields, SpanHead, Value, write_field};
use backtrail_model::record::{self, Body, Record};
use backtrail_model::{Cause, ClusterKey, Source, Text, service};
use copies::Copies;
pub use glance::Check;
use serde::Deserialize;

use crate::attribute::{self, field};
use crate::callee::{HOST_KEYS, PORT_KEYS, SERVICE_KEYS, URL_KEYS};
use crate::credentials;
use crate::escapes::SYNTAXES;
use crate::failure::{failure, failure_label, is_protocol_status, shortened};
use crate::hidden_values::HiddenValues;
use crate::names::{self, Secrets};
use crate::operations;
use crate::outcome::{STATUS_ERROR, STATUS_OK, has_failed};
use crate::pattern::{Pattern, ending_bit};
use crate::routine::KIND_INTERNAL;
use crate::spelling::{self, Spelt};

/// Values nested deeper than this many messages are not searched, so they are hidden.
const MAX_DEPTH: u32 = 64;
/// So are the members of a map whose dotted path is longer than this.
const MAX_PATH_LEN: usize = 1024;
/// A shorter value, such as `1`, is in a name or a status message by chance.
pub(crate) const SHORTEST_REPEATED: usize = 3;
/// A name or a status message is hidden if searching it for the span's hidden values would compare more bytes than this.
pub(crate) const MOST_COMPARED: usize = 1 << 22;
/// A label is made from a message's first 192 bytes, and a value that begins there may go on for 256.
const LABELS_MESSAGE_LEN: usize = 512;
/// OpenTelemetry's name for the status message, and the attribute that its SDKs copy there.
const STATUS_KEYS: [&str; 2] = ["otel.status_description", "exception.message"];
/// The attributes from which instrumentations take the path in a span's name.
const PATH_KEYS: [&str; 3] = ["url.path", "http.target", ROUTE];
const ROUTE: &str = "http.route";
/// What ASGI's instrumentation adds to a request's name for its inner spans.
pub(crate) const ASGI_ENDINGS: [&str; 4] = [" http send", " http receive", " websocket send", " websocket receive"];

/// Hides attributes by key, in any letter case, wherever they occur. A member of a map is also known by its dotted
/// path, so `user.email` hides the member `email` of the attribute `user`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<String>")]
pub struct Redactor {
    /// Their case is folded.
    keys: Arc<[Pattern]>,
    /// The keys' [`Pattern::ending_bits`], which rule out most attributes at once.
    endings: u128,
    /// The rules hide status messages or the paths in names, whatever attributes a span has.
    hides_without_attribute: bool,
    /// The operator has listed keys. Then what cannot be searched is hidden: malformed bytes, and a name without its span.
    pub(crate) is_wary: bool,
    searches_urls: bool,
    /// Makes the aliases of hidden names.
    pub(crate) cluster_key: ClusterKey,
    pub(crate) hides_service: bool,
    pub(crate) hides_namespace: bool,
    /// It hides the attributes from which a client takes a call's address, or its service.
    hides_address: bool,
    hides_callee: bool,
    /// From [`Redactor::learn`].
    others: Option<Arc<HiddenValues>>,
    /// From [`Redactor::strict`].
    allowed_names: Option<Arc<[Pattern]>>,
}

impl From<Vec<String>> for Redactor {
    fn from(keys: Vec<String>) -> Self {
        Self::new(keys.iter().map(|key| fold_case(key).into()).collect())
    }
}

impl Redactor {
    fn new(keys: Arc<[Pattern]>) -> Self {
        let endings = keys.iter().fold(0, |bits, key| bits | key.ending_bits());
        let redactor = Self { is_wary: !keys.is_empty(), keys, endings, ..Self::default() };
        let hides_without_attribute =
            redactor.hides_messages() || redactor.hides_any(&PATH_KEYS) || redactor.hides_any(&URL_KEYS);
        let [hides_service, hides_namespace] =
            [service::NAME_KEY, service::NAMESPACE_KEY].map(|key| redactor.hides_any(&[key]));
        let hides_address = [HOST_KEYS, PORT_KEYS, URL_KEYS].iter().any(|keys| redactor.hides_any(keys));
        let hides_callee = hides_service || redactor.hides_any(&SERVICE_KEYS);
        Self { hides_service, hides_namespace, hides_address, hides_callee, hides_without_attribute, ..redactor }
    }

    /// Also hides the built-in [`credentials`].
    pub(crate) fn with_credentials(self) -> Self {
        let built_in = credentials::KEYS.map(|key| Pattern::from(key.to_owned()));
        let keys = self.keys.iter().filter(|key| !built_in.contains(key)).chain(&built_in).cloned().collect();
        Self { is_wary: self.is_wary, searches_urls: true, allowed_names: self.allowed_names, ..Self::new(keys) }
    }

    /// Also hides every message, and every name that is neither its span's route nor `allowed`.
    pub(crate) fn strict(&self, allowed: Vec<Pattern>) -> Self {
        let messages = STATUS_KEYS.into_iter().chain(["exception.stacktrace"]).map(|key| key.to_owned().into());
        Self { allowed_names: Some(allowed.into()), ..Self::new(self.keys.iter().cloned().chain(messages).collect()) }
    }
}

/// Going through upper case makes `ß` the same as `SS`, and `ς` as `σ`.
fn fold_case(text: &str) -> String {
    text.chars().flat_map(char::to_lowercase).flat_map(char::to_uppercase).flat_map(char::to_lowercase).collect()
}

/// The OTLP messages that can lead to an attribute.
#[derive(Clone, Copy, PartialEq)]
enum Message {
    Span,
    /// A message whose only attributes are in this field.
    Attributes(u32),
    Pair,
    Value,
    Array,
    Text,
    Bytes,
    Key,
}

impl Message {
    fn child(self, number: u32) -> Option<Self> {
        Some(match (self, number) {
            (Self::Span, field::SPAN_ATTRIBUTES) => Self::Pair,
            (Self::Span, field::SPAN_EVENTS) => Self::Attributes(field::EVENT_ATTRIBUTES),
            (Self::Span, field::SPAN_LINKS) => Self::Attributes(field::LINK_ATTRIBUTES),
            (Self::Attributes(pairs), _) if pairs == number => Self::Pair,
            (Self::Pair, field::VALUE) | (Self::Array, field::ITEMS) => Self::Value,
            (Self::Value, field::STRING) => Self::Text,
            (Self::Value, field::BYTES) => Self::Bytes,
            (Self::Pair, field::KEY) => Self::Key,
            (Self::Value, field::ARRAY) => Self::Array,
            (Self::Value, field::MAP) => Self::Attributes(field::ITEMS),
            _ => return None,
        })
    }
}

impl Redactor {
    /// The most bytes that [`Redactor::conceal_cause`] adds.
    const MOST_CAUSE_GROWTH: usize = 128;

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    #[inline]
    pub fn hides(&self, key: &[u8]) -> bool {
        let hides_folded = |key: &[u8]| {
            self.endings & ending_bit(key) != 0 && self.keys.iter().any(|pattern| pattern.matches_any_case(key))
        };
        if key.is_ascii() {
            hides_folded(key)
        } else {
            hides_folded(fold_case(&String::from_utf8_lossy(key)).as_bytes())
        }
    }

    /// Whether it hides the secrets of any URL in this attribute's value.
    #[inline]
    fn searches(&self, key: &[u8]) -> bool {
        self.searches_urls && credentials::may_hold_url(key)
    }

    #[inline]
    fn is_command(&self, key: &[u8]) -> bool {
        self.searches_urls && credentials::is_command(key)
    }

    fn secrets_in(&self, text: &[u8]) -> Vec<Range<usize>> {
        let may_have_one = self.searches_urls && credentials::may_have_secret(text);
        if may_have_one { credentials::secrets_in(text, |name| self.hides(name)) } else { Vec::new() }
    }

    /// The secrets of a URL in a name.
    fn secrets_in_name<'a>(&self, name: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.secrets_in(name).into_iter().map(|secret| &name[secret])
    }

    #[inline]
    fn has_secret_in_name(&self, name: &[u8]) -> bool {
        credentials::may_have_secret(name) && self.secrets_in_name(name).next().is_some()
    }

    /// Whether it leaves a span as it is if each of its fields [passes](Self::passes).
    #[inline]
    pub fn changes_only_by_key(&self) -> bool {
        self.others.is_none() && !self.hides_without_attribute
    }

    fn hides_any(&self, keys: &[&str]) -> bool {
        keys.iter().any(|key| self.hides(key.as_bytes()))
    }

    /// Whether every status message is hidden, and not only those that repeat a hidden value of their span.
    pub(crate) fn hides_messages(&self) -> bool {
        self.hides_any(&STATUS_KEYS)
    }

    /// A service's full name as it may leave the host.
    pub fn service<'a>(&self, name: &'a Text) -> Cow<'a, Text> {
        if self.hides_service {
            Cow::Owned(self.cluster_key.conceal(name.as_bytes()))
        } else if self.hides_namespace
            && let Some((namespace, name)) = name.rsplit_once('/')
        {
            Cow::Owned(service::full_name(&self.cluster_key.conceal(namespace.as_bytes()), name))
        } else {
            Cow::Borrowed(name)
        }
    }

    /// The name of `span`, which is `name`, as it may leave the host.
    pub fn name<'a>(&self, name: &'a [u8], span: &[u8]) -> Cow<'a, [u8]> {
        if self.is_empty() || self.changes_only_by_key() && self.passes_span(span) {
            return name.into();
        }
        self.searched_name(name, span)
    }

    fn searched_name<'a>(&self, name: &'a [u8], span: &[u8]) -> Cow<'a, [u8]> {
        let mut search = Search::new(self, REDACTED);
        search.read(span, Message::Span);
        search.secrets(span).conceal(name)
    }

    /// Hides this span's hidden values in the names and status messages of other spans too. It is for one trace's copy of the redactor.
    pub fn learn(&mut self, span: &[u8]) {
        if !self.passes_span(span) {
            self.learn_from(span, Message::Span);
        }
    }

    /// The same for the hidden values of a resource and a scope.
    pub fn learn_source(&mut self, source: &Source) {
        if !self.passes_source(source) {
            self.learn_from(&source.resource, Message::Attributes(field::RESOURCE_ATTRIBUTES));
            self.learn_from(&source.scope, Message::Attributes(field::SCOPE_ATTRIBUTES));
        }
    }

    fn learn_from(&mut self, bytes: &[u8], message: Message) {
        let mut search = Search::new(self, "");
        search.read(bytes, message);
        let texts = Vec::from_iter(search.hidden_texts().into_iter().map(Cow::into_owned));
        texts.iter().for_each(|text| Arc::make_mut(self.others.get_or_insert_default()).insert(text));
    }

    /// As much of the span's status message as [`Redactor::conceal_cause`] needs. It must not leave the host.
    pub fn message_for_label(&self, span: &[u8]) -> Vec<u8> {
        let message = if self.is_empty() { &[] } else { SpanHead::scan(span).status_message };
        message[..message.len().min(LABELS_MESSAGE_LEN)].to_vec()
    }

    /// Takes the values from [`Redactor::learn`] out of a trigger's name and label. A label has only some words of its
    /// `message`, so that is searched too.
    pub fn conceal_cause(&self, cause: &mut Cause, message: &[u8]) {
        let name = cause.operation.as_bytes();
        let values = self.others_in(name).map(Cow::Borrowed).collect();
        if let Cow::Owned(name) = Secrets::new(values, None, Some(self.cluster_key)).conceal(name) {
            cause.operation = shortened(&name, Self::MOST_CAUSE_GROWTH);
        }
        let repeats = |text| self.others_in(text).next().is_some();
        let is_from_message = failure_label(message) == cause.error;
        // Escapes can stretch a value past the end of what was kept of the message.
        let is_cut_in_escapes =
            message.len() == LABELS_MESSAGE_LEN && SYNTAXES.iter().any(|it| message.contains(&it.0));
        let may_repeat = repeats(message) || is_cut_in_escapes && self.others.is_some();
        if !is_protocol_status(&cause.error) && (repeats(cause.error.as_bytes()) || is_from_message && may_repeat) {
            cause.error = Text::default();
        }
    }

    /// Redacts one trace's causes, which were made under the `former` rules or under these ones. The redactor has learnt the
    /// trace's `spans`. A name and a label stay only if the spans of that name show them to be plain.
    pub fn conceal_again<'a>(&self, causes: &mut [Cause], former: &Self, spans: impl Iterator<Item = &'a [u8]>) {
        let (mut names, mut labelled) = (BTreeMap::new(), BTreeMap::new());
        for span in spans {
            let shown = [former, self].map(|it| operations::name(&it.name(SpanHead::scan(span).name, span)));
            for name in &shown {
                names
                    .entry(name.clone())
                    .and_modify(|now| {
                        if now == name {
                            *now = shown[1].clone()
                        }
                    })
                    .or_insert(shown[1].clone());
                for label in [former, self].into_iter().filter_map(|it| failure(span, it)) {
                    labelled.entry((name.clone(), label)).or_insert(span);
                }
            }
        }
        for cause in causes {
            if !is_alias(cause.service.as_bytes()) {
                cause.service = self.service(&cause.service).into_owned();
            }
            let span = labelled.get(&(cause.operation.clone(), std::mem::take(&mut cause.error)));
            if let Some(name) = names.get(&cause.operation) {
                cause.operation = name.clone();
            } else if !is_alias(names::after_method(cause.operation.as_bytes())) {
                cause.operation = operations::name(&self.bare_name(cause.operation.as_bytes(), false));
            }
            cause.error = span.and_then(|span| failure(span, self)).unwrap_or_default();
            self.conceal_cause(cause, &span.map_or_else(Vec::new, |span| self.message_for_label(span)));
        }
    }

    /// The values from [`Redactor::learn`] that the text repeats.
    fn others_in<'a>(&self, text: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.others.iter().flat_map(move |others| others.repeated_in(text))
    }

    /// A name as it may leave the host without its span, whose values are not known. Unless another span has shown that it `is_plain`, only
    /// its HTTP method stays.
    pub(crate) fn bare_name<'a>(&self, name: &'a [u8], is_plain: bool) -> Cow<'a, [u8]> {
        let private = names::after_method(name);
        if self.is_wary && !is_plain && !private.is_empty() {
            let alias = self.cluster_key.conceal(private);
            return [&name[..name.len() - private.len()], alias.as_bytes()].concat().into();
        }
        if self.changes_only_by_key() && !self.has_secret_in_name(name) {
            return name.into();
        }
        let values =
            self.hidden_path(name, false).into_iter().chain(self.others_in(name)).chain(self.secrets_in_name(name));
        Secrets::new(values.map(Cow::Borrowed).collect(), None, Some(self.cluster_key)).conceal(name)
    }

    /// The path or URL in a name, if the rules hide such things or the name's span `has_hidden_path`.
    ///
    /// A decoded path may have spaces, so it runs to the end of the name.
    fn hidden_path<'a>(&self, name: &'a [u8], has_hidden_path: bool) -> Option<&'a [u8]> {
        let mut start = 0;
        for word in name.split(|&byte| byte == b' ') {
            let is_hidden = match word {
                [b'/', _, ..] => has_hidden_path || self.hides_any(&PATH_KEYS),
                _ => memchr::memmem::find(word, b"://").is_some() && (has_hidden_path || self.hides_any(&URL_KEYS)),
            };
            if is_hidden {
                let rest = &name[start..];
                return ASGI_ENDINGS.iter().find_map(|ending| rest.strip_suffix(ending.as_bytes())).or(Some(rest));
            }
            start += word.len() + 1;
        }
        None
    }

    fn has_hidden_path(&self, span: &[u8]) -> bool {
        let has = |key: &&&str| attribute::find(span, field::SPAN_ATTRIBUTES, key).is_some();
        PATH_KEYS.iter().chain(URL_KEYS.iter()).filter(|key| self.hides(key.as_bytes())).any(|key| has(&key))
    }

    /// False where [`Redactor::records`] surely leaves the record as it is, whatever its bytes.
    #[inline]
    pub fn may_change(&self, body: &Body<'_>) -> bool {
        match body {
            Body::Span(_) => !self.is_empty(),
            Body::Call { service, .. } => {
                self.hides_address || self.hides_callee || service.len() > MAX_PATH_LEN && !self.is_empty()
            }
            _ => false,
        }
    }

    /// Appends a redacted copy of whole records, whose length may differ.
    pub fn records(&self, records: &[u8], out: &mut Vec<u8>) {
        if self.is_empty() {
            return out.extend_from_slice(records);
        }
        for (record @ Record { header, .. }, bytes) in record::records(records).flatten() {
            match record.body {
                Body::Span(span) => Record { header, body: Body::Span(&self.span(span)) }.append_to(out),
                // A client takes these from the span's attributes, and the record does not say from which.
                Body::Call { span, number, dialled, service } => {
                    let address =
                        self.hides_address.then(|| self.cluster_key.conceal_address(&String::from_utf8_lossy(dialled)));
                    let name = self.hides_callee.then(|| self.cluster_key.conceal(service));
                    let dialled = address.as_ref().map_or(dialled, |alias| alias.as_bytes());
                    let service = name.as_ref().map_or(service, |alias| alias.as_bytes());
                    let service = &service[..service.len().min(MAX_PATH_LEN)];
                    Record { header, body: Body::Call { span, number, dialled, service } }.append_to(out);
                }
                _ => out.extend_from_slice(bytes),
            }
        }
    }

    /// A span as it may leave the host. It fits in a record if the original does.
    pub fn span<'a>(&self, span: &'a [u8]) -> Cow<'a, [u8]> {
        if self.is_empty() || self.changes_only_by_key() && self.passes_span(span) {
            return span.into();
        }
        let marked = self.span_with_mark(span, REDACTED);
        if marked.len() <= record::MAX_LEN - record::HEADER_LEN { marked } else { self.span_with_mark(span, "") }
    }

    /// With an empty `mark`, the result is never longer than `span`.
    fn span_with_mark<'a>(&self, span: &'a [u8], mark: &str) -> Cow<'a, [u8]> {
        let mut search = Search::new(self, mark);
        let redacted = search.redact(span, Message::Span).map_or(Cow::Borrowed(span), Cow::Owned);
        let redacted = search.secrets(span).conceal_names(&redacted).map_or(redacted, Cow::Owned);
        let statuses = || attribute::repeated(span, field::SPAN_STATUS);
        let hides_message = status_messages(span)
            .any(|text| !text.is_empty() && (self.hides_messages() || search.is_repeated_in(text)));
        // A hidden code must not change whether the span counts as failed, so the status then says which it was.
        let hides_outcome = !mark.is_empty() && *redacted != *span && has_failed(span) != has_failed(&redacted);
        if !(hides_message || hides_outcome) {
            return redacted;
        }
        let code = statuses().flat_map(Fields::new).filter(|(number, _)| *number == field::STATUS_CODE).last();
        let outcome = hides_outcome.then(|| Value::Varint(if has_failed(span) { STATUS_ERROR } else { STATUS_OK }));
        let code = outcome.or(code.map(|(_, code)| code));
        let message = if hides_message { mark.as_bytes() } else { SpanHead::scan(span).status_message };
        let (mut status, mut out) = (Vec::new(), Vec::new());
        if !message.is_empty() {
            write_field(&mut status, field::STATUS_MESSAGE, Value::Bytes(message));
        }
        code.into_iter().for_each(|code| write_field(&mut status, field::STATUS_CODE, code));
        let others = Fields::new(&redacted).filter(|(number, _)| *number != field::SPAN_STATUS);
        for (number, value) in others.chain([(field::SPAN_STATUS, Value::Bytes(&status))]) {
            write_field(&mut out, number, value);
        }
        out.into()
    }

    pub fn source(&self, source: &Source) -> Source {
        let mut source = Source { service: self.service(&source.service).into_owned(), ..source.clone() };
        let parts = [(&mut source.resource, field::RESOURCE_ATTRIBUTES), (&mut source.scope, field::SCOPE_ATTRIBUTES)];
        for (bytes, number) in parts.into_iter().filter(|_| !self.is_empty()) {
            let redacted = Search::new(self, REDACTED).redact(bytes, Message::Attributes(number));
            if let Some(redacted) = redacted {
                *bytes = redacted;
            }
        }
        source
    }
}

/// A span's own name, and its events' names.
fn names_of(span: &[u8]) -> impl Iterator<Item = &[u8]> {
    let events = attribute::repeated(span, field::SPAN_EVENTS);
    attribute::repeated(span, field::SPAN_NAME).chain(events.flat_map(|it| attribute::repeated(it, field::EVENT_NAME)))
}

fn status_messages(span: &[u8]) -> impl Iterator<Item = &[u8]> {
    attribute::repeated(span, field::SPAN_STATUS).flat_map(|status| attribute::repeated(status, field::STATUS_MESSAGE))
}

/// One walk through the attributes of a span, resource or scope.
struct Search<'a> {
    redactor: &'a Redactor,
    /// The encoded `AnyValue` that replaces a hidden one, or nothing.
    mark: Vec<u8>,
    text: &'a str,
    /// The keys that lead to the present value, each followed by a dot, and where each begins.
    path: Vec<u8>,
    starts: Vec<usize>,
    /// The encoded `AnyValue`s that were replaced.
    hidden: Vec<&'a [u8]>,
    /// The present value's key is one that the redactor [searches](Redactor::searches).
    may_hold_url: bool,
    /// Inside a command's arguments: whether the last one was a flag that a secret follows.
    follows_flag: Option<bool>,
    /// The secrets that were found in URLs and commands.
    cut: Vec<&'a [u8]>,
    /// Set for a second walk, once the first has found the hidden values.
    copies: Option<Copies<'a>>,
}

impl<'a> Search<'a> {
    fn new(redactor: &'a Redactor, text: &'a str) -> Self {
        let mut mark = Vec::new();
        if !text.is_empty() {
            write_field(&mut mark, field::STRING, Value::Bytes(text.as_bytes()));
        }
        let (path, starts, hidden, cut) = Default::default();
        Self { redactor, mark, text, path, starts, hidden, may_hold_url: false, follows_flag: None, cut, copies: None }
    }

    /// Finds the hidden values, and returns the message without them but with their copies. `None` where nothing changes.
    fn read(&mut self, bytes: &'a [u8], message: Message) -> Option<Vec<u8>> {
        if message == Message::Span {
            let texts = names_of(bytes).chain(status_messages(bytes));
            self.cut.extend(texts.flat_map(|text| self.redactor.secrets_in_name(text)));
        }
        self.rewrite(bytes, message, 0)
    }

    /// The message with no hidden value, and no copy of one in any attribute. `None` where nothing changes.
    fn redact(&mut self, bytes: &'a [u8], message: Message) -> Option<Vec<u8>> {
        let redacted = self.read(bytes, message);
        // A link carries a source once for all its traces, so one trace's values must not change it.
        let others = self.redactor.others.as_deref().filter(|_| message == Message::Span);
        let values = self.hidden_texts();
        if values.is_empty() && others.is_none() {
            return redacted;
        }
        let route = (message == Message::Span).then(|| self.route(bytes)).flatten();
        let copies = Some(Copies::new(values, others, route));
        Self { copies, ..Self::new(self.redactor, self.text) }.rewrite(bytes, message, 0)
    }

    /// A key, a text or a value of bytes, without its secrets and copies. `None` where nothing changes.
    fn rewrite_text(&mut self, bytes: &'a [u8], message: Message) -> Option<Vec<u8>> {
        let mut parts = match (message, &mut self.follows_flag) {
            (Message::Text, Some(flag)) => credentials::secrets_in_command(bytes, flag, |it| self.redactor.hides(it)),
            (Message::Text, None) if self.may_hold_url => self.redactor.secrets_in(bytes),
            _ => Vec::new(),
        };
        self.cut.extend(parts.iter().map(|secret| &bytes[secret.clone()]));
        if let Some(copies) = &mut self.copies {
            parts.extend(if message == Message::Key { copies.in_key(bytes) } else { copies.in_text(bytes) });
        }
        names::replaced(bytes, parts, |_| self.text.into())
    }

    fn is_copied_number(&mut self, value: &[u8]) -> bool {
        self.copies.as_mut().is_some_and(|copies| {
            let is_number = matches!(Fields::new(value).last(), Some((field::INTEGER | field::DOUBLE, _)));
            let text = if is_number { attribute::text(value) } else { Cow::default() };
            copies.in_text(&text).contains(&(0..text.len()))
        })
    }

    /// Whether a rule names the key by itself, or after any of the keys that lead to it.
    fn hides(&self, key: &[u8]) -> bool {
        self.path.len() > MAX_PATH_LEN
            || self.redactor.hides(key)
            || self.starts.iter().any(|&start| self.redactor.hides(&[&self.path[start..], key].concat()))
    }

    /// `None` where nothing changes.
    fn rewrite(&mut self, bytes: &'a [u8], message: Message, depth: u32) -> Option<Vec<u8>> {
        if message == Message::Value && depth > MAX_DEPTH {
            self.hidden.push(bytes);
            return Some(self.mark.clone());
        }
        if message == Message::Value && self.is_copied_number(bytes) {
            return Some(self.mark.clone());
        }
        if matches!(message, Message::Text | Message::Bytes | Message::Key) {
            return self.rewrite_text(bytes, message);
        }
        if message != Message::Pair {
            return self.rewrite_fields(bytes, message, depth);
        }
        let keys = || attribute::repeated(bytes, field::KEY);
        let (hidden_key, start) = (keys().find(|key| self.hides(key)), self.path.len());
        self.starts.push(start);
        self.path.extend(keys().last().unwrap_or_default().iter().take(MAX_PATH_LEN).chain(b"."));
        let (outer, path) = ((self.may_hold_url, self.follows_flag), &self.path[..self.path.len() - 1]);
        self.may_hold_url |= self.redactor.searches(path);
        self.follows_flag = self.follows_flag.or(self.redactor.is_command(path).then_some(false));
        // A hidden pair is searched too, so that hiding it forgets none of the secrets inside it.
        let is_searched = hidden_key.is_none() || self.copies.is_none() && start <= MAX_PATH_LEN;
        let rewritten = is_searched.then(|| self.rewrite_fields(bytes, message, depth)).flatten();
        (self.may_hold_url, self.follows_flag) = outer;
        self.starts.pop();
        self.path.truncate(start);
        let Some(key) = hidden_key else { return rewritten };
        self.hidden.extend(attribute::repeated(bytes, field::VALUE));
        let mut pair = Vec::new();
        write_field(
            &mut pair,
            field::KEY,
            Value::Bytes(self.rewrite_text(key, Message::Key).as_deref().unwrap_or(key)),
        );
        let key_len = pair.len();
        if !self.mark.is_empty() {
            write_field(&mut pair, field::VALUE, Value::Bytes(&self.mark));
        }
        pair.rotate_left(if backtrail_model::origin::is_pods_name(bytes) { key_len } else { 0 });
        Some(pair)
    }

    fn rewrite_fields(&mut self, bytes: &'a [u8], message: Message, depth: u32) -> Option<Vec<u8>> {
        let (mut fields, mut out, mut copied) = (Fields::new(bytes), Vec::new(), 0);
        let mut start = 0;
        while let Some((number, value)) = fields.next() {
            let end = bytes.len() - fields.rest().len();
            if let (Some(child), Value::Bytes(inner)) = (message.child(number), value)
                && let Some(redacted) = self.rewrite(inner, child, depth + 1)
            {
                out.extend_from_slice(&bytes[copied..start]);
                write_field(&mut out, number, Value::Bytes(&redacted));
                copied = end;
            }
            start = end;
        }
        let end = if self.redactor.is_wary { start } else { bytes.len() };
        (copied > 0 || end < bytes.len()).then(|| [&out, &bytes[copied..end]].concat())
    }

    /// The text of each hidden value, of everything in one, and of a URL's path, unless it is short.
    fn hidden_texts(&self) -> Vec<Cow<'a, [u8]>> {
        let cut = self.cut.iter().filter(|text| text.len() >= SHORTEST_REPEATED).map(|&text| Cow::Borrowed(text));
        let (mut unread, mut texts) = (self.hidden.clone(), Vec::from_iter(cut));
        while let Some(value) = unread.pop() {
            let items =
                |number| attribute::repeated(value, number).flat_map(|all| attribute::repeated(all, field::ITEMS));
            unread.extend(items(field::ARRAY));
            unread.extend(items(field::MAP).flat_map(|pair| attribute::repeated(pair, field::VALUE)));
            let text = attribute::text(value);
            let path = spelling::path_of(&text).map(|path| Cow::Owned(path.to_vec()));
            texts.extend(path.into_iter().chain([text]).filter(|text| text.len() >= SHORTEST_REPEATED));
        }
        texts
    }

    fn is_repeated_in(&self, message: &[u8]) -> bool {
        let texts = self.hidden_texts();
        let is_repeated = || {
            let message = Spelt::new(message);
            texts.len().saturating_mul(message.len()) > MOST_COMPARED
                || texts.iter().any(|text| !message.repeats_of(&text.clone().into()).is_empty())
        };
        texts.len().saturating_mul(message.len()) > MOST_COMPARED
            || !texts.is_empty() && is_repeated()
            || self.redactor.others_in(message).next().is_some()
            || self.redactor.has_secret_in_name(message)
    }

    /// A route that leaves anyway is no secret.
    fn route(&self, span: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let route =
            attribute::find(span, field::SPAN_ATTRIBUTES, ROUTE).filter(|_| !self.redactor.hides(ROUTE.as_bytes()));
        route.map(attribute::text).filter(|route| !self.redactor.has_secret_in_name(route))
    }

    /// What the names in `span` must not repeat.
    ///
    /// An internal span is often named after its request, as ASGI's `http send` is, and lacks that one's attributes. A
    /// request's own name may have its path in another form than its attributes: decoded, or without its prefix.
    fn secrets(&self, span: &'a [u8]) -> Secrets<'a> {
        let (mut values, head) = (self.hidden_texts(), SpanHead::scan(span));
        let (route, names) = (|| self.route(span), || names_of(span));
        let has_hidden_path = !self.hidden.is_empty() && self.redactor.has_hidden_path(span);
        if head.kind <= KIND_INTERNAL || has_hidden_path {
            let is_route =
                |path: &&[u8]| route().is_some_and(|route| path.split(|&byte| byte == b' ').next() == Some(&route));
            values.extend(
                self.redactor.hidden_path(head.name, has_hidden_path).filter(|path| !is_route(path)).map(Cow::Borrowed),
            );
        }
        if self.redactor.others.is_some() {
            let repeated = BTreeSet::from_iter(names().flat_map(|name| self.redactor.others_in(name)));
            values.extend(repeated.into_iter().map(Cow::Borrowed));
        }
        let allowed = self.redactor.allowed_names.as_deref();
        let route = if values.is_empty() && allowed.is_none() { None } else { route() };
        Secrets::new(values, route, (!self.mark.is_empty()).then_some(self.redactor.cluster_key)).allowing_only(allowed)
    }
}
