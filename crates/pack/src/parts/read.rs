//! Making OTLP of a part.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use backtrail_model::{Source, SpanGroup};
use backtrail_span::{Template, group};

use super::{Address, Definition, open_section};
use crate::PackError;

/// A page of a dictionary. A part needs few of its templates, so each is built when it is first used.
#[derive(Debug)]
pub struct Page {
    /// The pages before it, in order.
    pub earlier: Vec<Address>,
    sources: Vec<Arc<Source>>,
    templates: Vec<(Range<usize>, OnceLock<Option<Template>>)>,
    content: Vec<u8>,
}

impl Page {
    pub fn parse(section: &[u8]) -> Result<Self, PackError> {
        let (content, mut sources, mut templates) = (open_section(section)?.into_owned(), Vec::new(), Vec::new());
        let (earlier, mut rest) = postcard::take_from_bytes(&content)?;
        while !rest.is_empty() {
            let definition;
            (definition, rest) = postcard::take_from_bytes(rest)?;
            let end = content.len() - rest.len();
            match definition {
                Definition::Source(source) => sources.push(source),
                Definition::Template(bytes) => templates.push((end - bytes.len()..end, OnceLock::new())),
            }
        }
        Ok(Self { earlier, sources, templates, content })
    }

    /// About its memory once all its templates are built.
    pub fn weight(&self) -> usize {
        self.content.len() + (self.templates.len() + self.sources.len()) * 768
    }
}

/// The page that has a number, and the number's place in it.
fn locate<'a>(pages: &[&'a Page], number: u32, len: fn(&Page) -> usize) -> Option<(&'a Page, usize)> {
    let mut place = number as usize;
    let page = pages.iter().find(|page| place.checked_sub(len(page)).map(|rest| place = rest).is_none())?;
    Some((page, place))
}

fn template<'a>(pages: &[&'a Page], number: u32) -> Option<&'a Template> {
    // The template and those that it is an edit of, back to one that is built or has no base.
    let (mut unbuilt, mut next, mut base) = (Vec::new(), Some(number), None);
    while let Some(number) = next {
        let (page, place) = locate(pages, number, |page| page.templates.len())?;
        let (range, cell) = &page.templates[place];
        if let Some(built) = cell.get() {
            base = built.as_ref();
            break;
        }
        let definition = &page.content[range.clone()];
        unbuilt.push((definition, cell));
        next = Template::base_of(definition).filter(|&base| base < number);
    }
    for (definition, cell) in unbuilt.into_iter().rev() {
        base = cell.get_or_init(|| Template::from_definition(definition, base).ok()).as_ref();
    }
    base
}

/// A part's spans as OTLP, given its dictionary's pages in order.
pub fn read_part(section: &[u8], pages: &[&Page]) -> Result<SpanGroup, PackError> {
    let content = open_section(section)?;
    let ((source, count), spans) = postcard::take_from_bytes(&content)?;
    let (page, place) = locate(pages, source, |page| page.sources.len()).ok_or(PackError::Corrupt)?;
    let (mut bytes, mut is_whole) = (Vec::with_capacity(6 * spans.len()), true);
    let find = |number| {
        let found = template(pages, number);
        is_whole &= found.is_some();
        found
    };
    group::decode(spans, find, &mut bytes);
    let source = Arc::clone(&page.sources[place]);
    is_whole.then_some(SpanGroup { source, count, bytes: bytes.into(), compact: None }).ok_or(PackError::Corrupt)
}
