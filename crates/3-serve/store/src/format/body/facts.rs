//! The spans' [`Facts`]. They follow each trace's tree, and their dictionary follows the part's, where a reader that
//! knows nothing of them does not look.

use std::ops::Range;

use reqpath_records::wire::{Reader, Writer};
use reqpath_records::{Callee, Form, Name, PlacedSpan};
use reqpath_segments::{SpanClass, SpanRow};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::labels::{LabelsDictionary, LabelsEncoder};
use crate::format::numbered::Numbered;
use crate::format::packing::{Codes, Menus, Numbering, Packer, menu};
use crate::format::{Corrupt, read_page, write_page};

/// A hash that is among the last so many of its trace is written as its place there.
const RECALLED_MAX: usize = 16;
const VALUES_PER_SPAN: usize = 4;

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

pub(super) struct FactsEncoder {
    packer: Packer,
    contexts: Vec<Context>,
    forms: Vec<(Form, Option<Callee>)>,
    forms_by_operation: Menus<u32>,
    labels: LabelsEncoder,
    classes: Vec<OfClass>,
    /// For each number of each class's form: its context, and that of its recall if it is a hash.
    number_contexts: Vec<(u32, Option<u32>)>,
    /// For each source, among its instance's sets.
    labels_places: Vec<u32>,
    /// Of this trace.
    hashes: Vec<i64>,
}

struct OfClass {
    /// That of its labels is the next.
    form_context: u32,
    form_place: u32,
    number_contexts: Range<u32>,
}

pub(super) struct EncodedFacts {
    pub page: Vec<u8>,
    pub bytes: Vec<u8>,
    /// Where each turn's bytes end.
    pub ends: Vec<u32>,
}

impl FactsEncoder {
    /// `None` if no span has any.
    pub fn new(part: &Numbered) -> Option<Self> {
        let (classes, sources) = (part.table.classes(), part.table.sources());
        classes.iter().find(|class| !class.form.is_empty() || class.callee.is_some() || class.has_labels)?;
        let operations = 0..part.operations.len() as u32;
        let mut contexts = Vec::from_iter(operations.flat_map(|it| [(it, Field::Form), (it, Field::Labels)]));
        let (mut forms, mut forms_by_operation) = (Numbering::default(), Menus::default());
        let (mut known, mut number_contexts) = (FxHashMap::default(), Vec::new());
        let of_class = |(class, &operation): (&SpanClass, &u32)| {
            let first = number_contexts.len() as u32;
            number_contexts.extend(class.form.tags().map(|tag| {
                *known.entry((operation, tag)).or_insert_with(|| {
                    let mut add = |field| {
                        contexts.push((operation, field));
                        contexts.len() as u32 - 1
                    };
                    (add(Field::Number(tag as u8)), Form::is_hash(tag).then(|| add(Field::Recall(tag as u8))))
                })
            }));
            let form_place = forms_by_operation.place(operation, forms.number((class.form, class.callee)));
            OfClass { form_context: 2 * operation, form_place, number_contexts: first..number_contexts.len() as u32 }
        };
        let (classes, mut labels) =
            (classes.iter().zip(&part.operation_of_class).map(of_class).collect(), LabelsEncoder::default());
        let places = sources
            .iter()
            .zip(&part.instance_of_source)
            .map(|(source, &instance)| labels.place(instance, source.labels));
        Some(FactsEncoder {
            packer: Packer::with_capacity(part.table.rows().len() * VALUES_PER_SPAN)
                .with_contexts(contexts.len() as u32),
            labels_places: places.collect(),
            contexts,
            forms: forms.list,
            forms_by_operation,
            labels,
            classes,
            number_contexts,
            hashes: Vec::new(),
        })
    }

    #[inline(always)]
    pub fn span(&mut self, row: &SpanRow, numbers: &[i64]) {
        let OfClass { form_context, form_place, number_contexts: Range { start, end } } =
            self.classes[row.class as usize];
        self.packer.put(form_context, form_place);
        // A context that has no values reads as zero.
        if self.labels.has_choice() {
            self.packer.put(form_context + 1, self.labels_places[row.source as usize]);
        }
        for (&(context, recall), &value) in self.number_contexts[start as usize..end as usize].iter().zip(numbers) {
            if let Some(recall) = recall {
                let back = self.hashes.iter().rev().take(RECALLED_MAX).position(|&earlier| earlier == value);
                self.packer.put(recall, back.map_or(0, |back| back as i64 + 1));
                if back.is_some() {
                    continue;
                }
                self.hashes.push(value);
            }
            self.packer.put(context, value);
        }
    }

    pub fn end_trace(&mut self) {
        self.packer.mark();
        self.hashes.clear();
    }

    pub fn finish(self, instance_names: impl Iterator<Item = Name>) -> EncodedFacts {
        let (packed, mut forms) = (self.packer.finish(), Writer::default());
        let (list, callees): (Vec<_>, _) = self.forms.into_iter().unzip();
        forms.list(&list, Form::write);
        let page = Page {
            codes: packed.codes,
            contexts: self.contexts,
            forms: forms.0,
            callees,
            forms_by_operation: self.forms_by_operation.lists,
            labels: self.labels.finish(instance_names),
        };
        EncodedFacts { page: write_page(&page, &[]), bytes: packed.bytes, ends: packed.ends }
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
