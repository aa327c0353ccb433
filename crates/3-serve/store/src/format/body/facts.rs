//! The spans' [`Facts`]. They follow each trace's tree, and their dictionary follows the part's, where a reader that
//! knows nothing of them does not look.

use reqpath_records::wire::{Reader, Writer};
use reqpath_records::{Callee, Facts, Form, Name, PlacedSpan};
use serde::{Deserialize, Serialize};

use super::labels::{LabelsDictionary, LabelsEncoder};
use super::occurrences::run;
use crate::format::packing::{Codes, Menus, Numbering, Packer, menu};
use crate::format::{Corrupt, read_page, write_page};

/// A hash that is among the last so many of its trace is written as its place there.
const RECALLED_MAX: usize = 16;

/// What one of an operation's values is. The numbers are tags.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Field {
    Form,
    Number(u8),
    /// For a hash: how far back it was written, or zero if it follows.
    Recall(u8),
    Labels,
}

type Context = (u32, Field);

#[derive(Serialize, Deserialize)]
struct Page {
    codes: Codes,
    contexts: Vec<Context>,
    forms: Vec<u8>,
    /// One for each form, so that the spans with none pay nothing.
    callees: Vec<Option<Callee>>,
    forms_by_operation: Vec<Vec<u32>>,
    labels: LabelsDictionary,
}

#[derive(Default)]
pub(super) struct FactsEncoder {
    packer: Packer,
    contexts: Numbering<Context>,
    forms: Numbering<(Form, Option<Callee>)>,
    forms_by_operation: Menus<u32>,
    labels: LabelsEncoder,
    /// Of this trace.
    hashes: Vec<i64>,
}

pub(super) struct EncodedFacts {
    pub page: Vec<u8>,
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl FactsEncoder {
    pub fn span(&mut self, PlacedSpan { span, callee, .. }: &PlacedSpan, operation: u32, instance: u32) {
        let facts = Facts { labels: None, ..span.facts.stored() };
        let form = Form::of(&facts);
        let mut put = |field, value: i64| self.packer.put(self.contexts.number((operation, field)), value);
        put(Field::Form, self.forms_by_operation.place(operation, self.forms.number((form, *callee))).into());
        put(Field::Labels, self.labels.place(instance, span.facts.labels).into());
        facts.for_each_number(span.id, |tag, value| {
            if Form::is_hash(tag) {
                let back = self.hashes.iter().rev().take(RECALLED_MAX).position(|&earlier| earlier == value);
                put(Field::Recall(tag as u8), back.map_or(0, |back| back as i64 + 1));
                if back.is_some() {
                    return;
                }
                self.hashes.push(value);
            }
            put(Field::Number(tag as u8), value);
        });
    }

    pub fn end_trace(&mut self) {
        self.packer.mark();
        self.hashes.clear();
    }

    pub fn finish(self, instance_names: impl Iterator<Item = Name>) -> EncodedFacts {
        let (packed, mut forms) = (self.packer.finish(), Writer::default());
        let (list, callees): (Vec<_>, _) = self.forms.list.into_iter().unzip();
        forms.list(&list, Form::write);
        let page = Page {
            codes: packed.codes,
            contexts: self.contexts.list,
            forms: forms.0,
            callees,
            forms_by_operation: self.forms_by_operation.lists,
            labels: self.labels.finish(instance_names),
        };
        EncodedFacts { page: write_page(&page, &[]), bytes: packed.bytes, ends: packed.ends }
    }
}

impl EncodedFacts {
    pub fn of_trace(&self, turn: usize) -> &[u8] {
        &self.bytes[run(&self.ends, turn)]
    }
}

pub(super) struct FactsDictionary {
    codes: Codes,
    /// Each context's field and number.
    contexts_by_operation: Vec<Vec<(Field, u32)>>,
    forms: Vec<Form>,
    pub callees: Vec<Option<Callee>>,
    forms_by_operation: Vec<Vec<u32>>,
    pub labels: LabelsDictionary,
}

impl FactsDictionary {
    pub fn decode(page: &[u8]) -> Result<Self, Corrupt> {
        let (Page { codes, contexts, forms, callees, forms_by_operation, labels }, _) = read_page(page)?;
        let forms = Reader(&forms).list(usize::MAX, "forms", Form::read).map_err(Corrupt::new)?;
        let mut contexts_by_operation = vec![Vec::new(); forms_by_operation.len()];
        for (number, (operation, field)) in (0..).zip(contexts) {
            contexts_by_operation.get_mut(operation as usize).ok_or(Corrupt::BAD_REFERENCE)?.push((field, number));
        }
        Ok(FactsDictionary {
            codes,
            contexts_by_operation,
            forms,
            callees,
            forms_by_operation,
            labels: labels.opened()?,
        })
    }

    /// The forms that an operation's spans have.
    pub fn forms_of(&self, operation: u32) -> impl Iterator<Item = &Form> {
        menu(&self.forms_by_operation, operation).iter().filter_map(|&form| self.forms.get(form as usize))
    }

    /// The spans are depth first, and `numbers` has each one's operation and instance.
    pub fn fill(&self, spans: &mut [PlacedSpan], numbers: &[(u32, u32)], bytes: &[u8]) -> Result<(), Corrupt> {
        let (mut values, mut hashes) = (self.codes.unpack(bytes), Vec::new());
        for (PlacedSpan { span, callee, .. }, &(operation, instance)) in spans.iter_mut().zip(numbers) {
            let contexts = menu(&self.contexts_by_operation, operation);
            let context = |field| contexts.iter().find(|it| it.0 == field).map(|it| it.1).ok_or(Corrupt::BAD_REFERENCE);
            let form = *values.pick(context(Field::Form)?, menu(&self.forms_by_operation, operation))?;
            *callee = *self.callees.get(form as usize).ok_or(Corrupt::BAD_REFERENCE)?;
            let form = self.forms.get(form as usize).ok_or(Corrupt::BAD_REFERENCE)?;
            let labels = *values.pick(context(Field::Labels)?, self.labels.sets(instance, span.instance.name()))?;
            let number = |tag| match context(Field::Recall(tag as u8)).map(|recall| values.get(recall) as usize) {
                Err(_) => Ok(values.get(context(Field::Number(tag as u8))?)),
                Ok(0) => Ok(*hashes.push_mut(values.get(context(Field::Number(tag as u8))?))),
                Ok(back) => hashes.get(hashes.len().wrapping_sub(back)).copied().ok_or(Corrupt::BAD_REFERENCE),
            };
            form.fill(&mut span.facts, span.id, number)?;
            span.facts.labels = labels;
        }
        Ok(())
    }
}
