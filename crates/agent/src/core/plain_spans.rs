//! Telling from its template that a span has nothing to hide, with no decoding.
//!
//! A template's keys and constants are judged once, and its entry in the pool's table keeps the slots whose values must still be
//! looked at. That depends only on the rules, so [`Agent::set_rules`](super::Agent::set_rules) forgets it.

use std::sync::Arc;

use backtrail_model::record::Body;
use backtrail_rules::{Check, Redactor};
use backtrail_span::{Learner, Places, Role, SlotRef, Template, Text, tag};

use super::sources::Held;

fn check_of(slot: &SlotRef<'_>, redactor: &Redactor) -> Check {
    let number = u32::from(slot.tag >> 3);
    match slot.role {
        Role::Attribute => redactor.check_of_attribute(slot.key, number),
        Role::Plain if slot.in_event => Check::of_event_field(number),
        Role::Plain => Check::of_span_field(number),
        Role::Head | Role::EventStart | Role::EventTime | Role::EventEnd => Check::Nothing,
    }
}

fn is_name(slot: &SlotRef<'_>) -> bool {
    (slot.role, slot.tag, slot.in_event) == (Role::Plain, tag::NAME, false)
}

/// The slots whose rest may hold a secret, and with any of them the span's name. `None` if each span needs the full search.
#[cold]
fn places_to_check(template: &Template, redactor: &Redactor) -> Option<Places> {
    let slots = || template.slots().enumerate();
    let places = slots().try_fold(Places::default(), |places, (place, slot)| match check_of(&slot, redactor) {
        Check::Nothing => Some(places),
        Check::All => None,
        _ if slot.has_rest => places.with(place),
        check => redactor.passes(check, slot.constant).then_some(places),
    })?;
    let mut names = slots().filter(|(_, slot)| !places.is_empty() && is_name(slot));
    names.try_fold(places, |places, (place, _)| places.with(place))
}

/// The template of a span that has a [`name_if_nothing_is_hidden`]. Most need no look at the template's slots or bytes.
#[inline]
pub fn template_if_nothing_is_hidden<'a>(
    templates: &'a Learner,
    number: u16,
    values: &'a [u8],
    redactor: &Redactor,
) -> Option<&'a Arc<Template>> {
    let (template, places) = templates.get_marked(number, |template| places_to_check(template, redactor))?;
    let passes = match places? {
        places if places.is_empty() => template.fits(values),
        places => name_if_places_pass(template, places, values, redactor).is_some(),
    };
    passes.then_some(template)
}

/// Whether the record leaves the host as it is, and has nothing for a redactor to learn, apart from a Begin's name and a call's.
#[inline]
pub fn is_plain(templates: &Learner, body: Body<'_>, source: Option<&Held>, redactor: &Redactor) -> bool {
    source.is_none_or(|held| held.is_plain)
        && match body {
            Body::Templated { template, values } => {
                template_if_nothing_is_hidden(templates, template, values, redactor).is_some()
            }
            Body::Span(span) => redactor.passes_span(span),
            _ => true,
        }
}

/// The name of a well-formed span whose every field [passes](Redactor::passes). `redactor` is the judge's, or a copy of it.
pub fn name_if_nothing_is_hidden<'a>(
    templates: &'a Learner,
    number: u16,
    values: &'a [u8],
    redactor: &Redactor,
) -> Option<&'a [u8]> {
    let (template, places) = templates.get_marked(number, |template| places_to_check(template, redactor))?;
    match places? {
        places if places.is_empty() => {
            template.fits(values).then(|| template.slots().filter(is_name).last().map_or(&[][..], |slot| slot.constant))
        }
        places => name_if_places_pass(template, places, values, redactor),
    }
}

fn name_if_places_pass<'a>(
    template: &'a Template,
    places: Places,
    values: &'a [u8],
    redactor: &Redactor,
) -> Option<&'a [u8]> {
    let (mut name, mut joined) = (Some(&[][..]), Vec::new());
    let picked = template.pick(places, values, |slot, rest| {
        let check = if slot.role == Role::Attribute { Check::Url } else { check_of(&slot, redactor) };
        let whole = match rest {
            Text::Raw([]) => Some(slot.constant),
            Text::Raw(rest) if slot.constant.is_empty() => Some(rest),
            _ => None,
        };
        // A secret may begin in the constant and end in the rest.
        let content = whole.unwrap_or_else(|| {
            joined.clear();
            joined.reserve(slot.constant.len() + rest.len());
            joined.extend_from_slice(slot.constant);
            rest.append_to(&mut joined);
            &joined
        });
        name = name.filter(|_| redactor.passes(check, content));
        if is_name(&slot) {
            name = name.and(whole);
        }
    });
    picked.ok().and(name)
}
