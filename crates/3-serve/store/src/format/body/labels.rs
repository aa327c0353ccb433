//! The instances' labels, each set written once. An instance nearly always has one, which costs its spans nothing.

use std::sync::OnceLock;

use reqpath_records::{Labels, Name};
use serde::{Deserialize, Serialize};

use crate::format::Corrupt;
use crate::format::packing::{Menus, Numbering, menu};

#[derive(Default)]
pub(super) struct LabelsEncoder(Menus<Option<Labels>>);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LabelsDictionary {
    texts: Vec<String>,
    texts_by_instance: Vec<Vec<u32>>,
    #[serde(skip)]
    sets_by_instance: Vec<OnceLock<Vec<Option<Labels>>>>,
}

impl LabelsEncoder {
    /// Among the instance's sets.
    #[inline]
    pub fn place(&mut self, instance: u32, labels: Option<Labels>) -> u32 {
        self.0.place(instance, labels)
    }

    pub fn has_choice(&self) -> bool {
        self.0.has_choice()
    }

    pub fn finish(self, instance_names: impl Iterator<Item = Name>) -> LabelsDictionary {
        if self.0.lists.iter().flatten().all(Option::is_none) {
            return LabelsDictionary::default();
        }
        let mut texts = Numbering::default();
        let numbers = |(sets, name): (&Vec<Option<Labels>>, Name)| {
            sets.iter().map(|&labels| texts.number(Labels::stored_text(labels, name))).collect()
        };
        let texts_by_instance = self.0.lists.iter().zip(instance_names).map(numbers).collect();
        LabelsDictionary { texts: texts.list, texts_by_instance, sets_by_instance: Vec::new() }
    }
}

impl LabelsDictionary {
    pub fn opened(self) -> Result<Self, Corrupt> {
        let is_sound = self.texts_by_instance.iter().flatten().all(|&text| (text as usize) < self.texts.len());
        let sets_by_instance = vec![OnceLock::new(); self.texts_by_instance.len()];
        is_sound.then_some(LabelsDictionary { sets_by_instance, ..self }).ok_or(Corrupt::BAD_REFERENCE)
    }

    pub fn sets(&self, instance: u32, name: Name) -> &[Option<Labels>] {
        let read = || self.texts_of(instance).map(|text| Labels::from_stored_text(text, name)).collect();
        self.sets_by_instance.get(instance as usize).map_or(&[None], |sets| sets.get_or_init(read))
    }

    /// As [`Labels::stored_text`] gives them.
    pub fn texts_of(&self, instance: u32) -> impl Iterator<Item = &str> {
        menu(&self.texts_by_instance, instance).iter().map(|&text| self.texts[text as usize].as_str())
    }
}
