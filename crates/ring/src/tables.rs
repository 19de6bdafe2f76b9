//! A reader's copy of the sources and templates that a ring's records name.

use backtrail_model::Source;
use backtrail_model::record::take;
use backtrail_span::Template;

use crate::layout::Table;
use crate::mapping::Mapping;

/// The most memory that one ring's templates may take. A short definition can make a long template.
pub const MAX_TEMPLATE_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Tables {
    pub sources: Vec<Source>,
    pub templates: Vec<Template>,
    template_bytes: usize,
    /// How much of each [`Table`] has been read.
    lens: [usize; 2],
}

impl Tables {
    /// Reads what has been added. False if some of that is malformed.
    pub fn update(&mut self, mapping: &Mapping) -> bool {
        self.read(mapping, Table::Sources, Self::take_source)
            & self.read(mapping, Table::Templates, Self::take_template)
    }

    fn read(&mut self, mapping: &Mapping, table: Table, take: fn(&mut Self, &mut &[u8]) -> Option<()>) -> bool {
        let added = mapping.read_table(table, self.lens[table as usize]);
        self.lens[table as usize] += added.len();
        let mut rest = added.as_slice();
        while !rest.is_empty() {
            if take(self, &mut rest).is_none() {
                // Later entries would get the wrong numbers, so they are never read.
                self.lens[table as usize] = usize::MAX;
                return false;
            }
        }
        true
    }

    fn take_source(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let mut source: Source;
        (source, *bytes) = postcard::take_from_bytes(bytes).ok()?;
        if let Some(first) = self.sources.first().filter(|_| source.resource.is_empty()) {
            source.resource.clone_from(&first.resource);
        }
        self.sources.push(source);
        Some(())
    }

    fn take_template(&mut self, bytes: &mut &[u8]) -> Option<()> {
        let len = u16::from_le_bytes(take(bytes)?);
        let definition = bytes.split_off(..len.into())?;
        let base = Template::base_of(definition).and_then(|base| self.templates.get(base as usize));
        let template = Template::from_definition(definition, base).ok()?;
        self.template_bytes += template.weight();
        (self.template_bytes <= MAX_TEMPLATE_BYTES).then(|| self.templates.push(template))
    }
}
