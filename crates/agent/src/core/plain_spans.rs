//! Telling from its template that a span has nothing to hide, with no decoding.
//!
//! A template's keys and constants are judged once, and its entry in the pool's table keeps the slots whose values must still be
//! looked at. That depends only on the rules, so [`Agent::set_rules`](super::Agent::set_rules) forgets it.

use backtrail_rules::{Check, Redactor};
use backtrail_span::{Learner, Places, Role, SlotRef, Template, Text, tag};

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

/// The span's name, and the slots whose rest may hold a secret. `None` if each span needs the full search.
#[cold]
fn places_to_check(template: &Template, redactor: &Redactor) -> Option<Places> {
    template.slots().enumerate().try_fold(Places::default(), |places, (place, slot)| match check_of(&slot, redactor) {
        Check::Nothing => Some(places),
        Check::All => None,
        _ if slot.has_rest || is_name(&slot) => places.with(place),
        check => redactor.passes(check, slot.constant).then_some(places),
    })
}

/// The name of a well-formed span whose every field [passes](Redactor::passes). `redactor` is the judge's, or a copy of it.
pub fn name_if_nothing_is_hidden<'a>(
    templates: &'a Learner,
    number: u16,
    values: &'a [u8],
    redactor: &Redactor,
) -> Option<&'a [u8]> {
    let (template, places) = templates.get_marked(number, |template| places_to_check(template, redactor))?;
    let (mut name, mut joined) = (Some(&[][..]), Vec::new());
    let picked = template.pick(places?, values, |slot, rest| {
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
