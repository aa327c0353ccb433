//! The spans' [`Facts`](reqpath_records::Facts). They follow each trace's tree, and their dictionary follows the
//! part's, where a reader that knows nothing of them does not look.

use reqpath_records::wire::{Reader, Writer};
use reqpath_records::{Form, PlacedSpan, Span};
use serde::{Deserialize, Serialize};

use super::occurrences::run;
use crate::format::packing::{Codes, Menus, Numbering, Packer, menu};
use crate::format::{Corrupt, read_page, write_page};

/// An operation's choice of a form, or one of its numbers by tag.
type Context = (u32, Option<u8>);

#[derive(Serialize, Deserialize)]
struct Page {
    codes: Codes,
    contexts: Vec<Context>,
    forms: Vec<u8>,
    forms_by_operation: Vec<Vec<u32>>,
}

#[derive(Default)]
pub(super) struct FactsEncoder {
    packer: Packer,
    contexts: Numbering<Context>,
    forms: Numbering<Form>,
    forms_by_operation: Menus<u32>,
}

pub(super) struct EncodedFacts {
    pub page: Vec<u8>,
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl FactsEncoder {
    pub fn span(&mut self, span: &Span, operation: u32) {
        let (form, numbers) = Form::split(&Span { facts: span.facts.stored(), ..*span });
        let place = self.forms_by_operation.place(operation, self.forms.number(form));
        self.packer.put(self.contexts.number((operation, None)), place);
        numbers.for_each(|(tag, value)| self.packer.put(self.contexts.number((operation, Some(tag as u8))), value));
    }

    pub fn end_trace(&mut self) {
        self.packer.mark();
    }

    pub fn finish(self) -> EncodedFacts {
        let (packed, mut forms) = (self.packer.finish(), Writer::default());
        forms.list(&self.forms.list, Form::write);
        let (contexts, forms_by_operation) = (self.contexts.list, self.forms_by_operation.lists);
        let page = write_page(&Page { codes: packed.codes, contexts, forms: forms.0, forms_by_operation }, &[]);
        EncodedFacts { page, bytes: packed.bytes, ends: packed.ends }
    }
}

impl EncodedFacts {
    pub fn of_trace(&self, turn: usize) -> &[u8] {
        &self.bytes[run(&self.ends, turn)]
    }
}

pub(super) struct FactsDictionary {
    codes: Codes,
    /// Each context's tag and number.
    contexts_by_operation: Vec<Vec<(Option<u8>, u32)>>,
    forms: Vec<Form>,
    forms_by_operation: Vec<Vec<u32>>,
}

impl FactsDictionary {
    pub fn decode(page: &[u8]) -> Result<Self, Corrupt> {
        let (Page { codes, contexts, forms, forms_by_operation }, _) = read_page(page)?;
        let forms = Reader(&forms).list(usize::MAX, "forms", Form::read).map_err(Corrupt::new)?;
        let mut contexts_by_operation = vec![Vec::new(); forms_by_operation.len()];
        for (number, (operation, tag)) in (0..).zip(contexts) {
            contexts_by_operation.get_mut(operation as usize).ok_or(Corrupt::BAD_REFERENCE)?.push((tag, number));
        }
        Ok(FactsDictionary { codes, contexts_by_operation, forms, forms_by_operation })
    }

    /// The spans are depth first, and `operations` has the number of each one's.
    pub fn fill(&self, spans: &mut [PlacedSpan], operations: &[u32], bytes: &[u8]) -> Result<(), Corrupt> {
        let mut values = self.codes.unpack(bytes);
        for (PlacedSpan { span, .. }, &operation) in spans.iter_mut().zip(operations) {
            let contexts = menu(&self.contexts_by_operation, operation);
            let context = |tag| contexts.iter().find(|it| it.0 == tag).map(|it| it.1).ok_or(Corrupt::BAD_REFERENCE);
            let form = *values.pick(context(None)?, menu(&self.forms_by_operation, operation))?;
            let form = self.forms.get(form as usize).ok_or(Corrupt::BAD_REFERENCE)?;
            span.facts = form.fill(span.id, |tag| Ok(values.get(context(Some(tag as u8))?)))?;
        }
        Ok(())
    }
}
