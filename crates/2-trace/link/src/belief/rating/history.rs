//! What the last second or so has shown of each method and each class of calls.

use crate::model::{Class, Method};
use crate::share::Share;

/// A quiet method or class remembers this many, however old.
const MEMORY_COUNT: f32 = 20.0;
const COUNTS_MEMORY_REQUESTS: f32 = 100.0;
/// A method makes a kind of call once if its mean count, with the calls left over, is this near to one. Wrong links move calls between its requests,
/// but leave the mean alone.
const ONCE_MARGIN: f32 = 0.12;
/// With more, the calls are a loop's.
const OPTIONAL_COUNT_MAX: f32 = 2.0;
const LEFTOVERS_MEMORY_CALLS: f32 = 2000.0;
const COUNT_FORGOTTEN: f32 = 1e-3;

#[derive(Clone, Default)]
pub struct MethodHistory {
    pub doubt: Share,
    pub weakness: Share,
    pub lost_paths: Share,
    pub misfits: Share,
    pub leftovers: Share,
    /// The same for the calls that began while one of its requests alone was open.
    pub own_leftovers: Share,
    requests: f32,
    /// The mean count of each class in a request.
    counts: Vec<(Class, f32)>,
}

#[derive(Clone, Default)]
pub struct ClassHistory {
    pub doubt: Share,
    pub contested: Share,
    pub unwanted: Share,
    /// Of those decided: the ones that probably have a parent, and were given none. It fades with their number.
    pub leftovers: Share,
}

#[derive(Default)]
pub struct History {
    methods: Vec<MethodHistory>,
    classes: Vec<ClassHistory>,
    /// Of all classes.
    pub unwanted: Share,
    /// The calls given no parent though their class mostly has one, for each request.
    pub leftovers: Share,
    /// A moving average of the open requests, less the open calls.
    pub backlog: f32,
    /// By class, and zero between requests.
    tally: Vec<f32>,
}

pub fn mean(share: Share) -> f32 {
    share.leaning_on(0.0, 1.0)
}

fn entry<T: Clone + Default>(entries: &mut Vec<T>, place: u16) -> &mut T {
    if entries.len() <= usize::from(place) {
        entries.resize(usize::from(place) + 1, T::default());
    }
    &mut entries[usize::from(place)]
}

impl History {
    pub fn pass(&mut self, kept: f32, surplus: i64) {
        self.backlog += (1.0 - kept) * (surplus.max(0) as f32 - self.backlog);
        let methods = self.methods.iter_mut();
        let methods = methods.flat_map(|it| {
            [
                &mut it.doubt,
                &mut it.weakness,
                &mut it.lost_paths,
                &mut it.misfits,
                &mut it.leftovers,
                &mut it.own_leftovers,
            ]
        });
        let classes = self.classes.iter_mut().flat_map(|it| [&mut it.doubt, &mut it.contested, &mut it.unwanted]);
        methods
            .chain(classes)
            .chain([&mut self.unwanted, &mut self.leftovers])
            .for_each(|share| share.fade_down_to(kept, MEMORY_COUNT));
    }

    pub fn method(&mut self, method: Method) -> &mut MethodHistory {
        entry(&mut self.methods, method.0)
    }

    pub fn class(&mut self, class: Class) -> &mut ClassHistory {
        entry(&mut self.classes, class.0)
    }

    pub fn note_decided(&mut self, class: Class, is_left_over: bool) {
        self.class(class).leftovers.add_fading(1.0, f32::from(is_left_over), LEFTOVERS_MEMORY_CALLS);
    }

    pub fn note_call(&mut self, class: Class, is_unwanted: bool) {
        self.class(class).unwanted.add(1.0, f32::from(is_unwanted));
        self.unwanted.add(1.0, f32::from(is_unwanted));
    }

    /// The chance that a request lacks a call which its method seems to make only sometimes. Each wrong or lost call of that
    /// class is one that a request lacks, and a plan that often misses the step takes it for optional.
    pub fn risk_of_shortfall(&self, method: Method, classes: impl Iterator<Item = Class> + Clone) -> f32 {
        let counts = self.methods.get(usize::from(method.0)).map_or(&[][..], |it| &it.counts);
        let risks = counts.iter().filter(|(_, count)| (ONCE_MARGIN..OPTIONAL_COUNT_MAX).contains(count)).map(
            |&(class, usual)| {
                let shortfall = usual - classes.clone().filter(|&it| it == class).count() as f32;
                let doubt =
                    self.classes.get(usize::from(class.0)).map_or(0.0, |it| mean(it.doubt) + mean(it.leftovers));
                if (ONCE_MARGIN..1.0 - ONCE_MARGIN).contains(&shortfall) {
                    doubt * usual / (1.0 - shortfall)
                } else {
                    0.0
                }
            },
        );
        risks.sum::<f32>().min(1.0)
    }

    /// Learns from a request's calls. Returns by how many it differs in the classes that its method calls once.
    pub fn count_misfits(&mut self, method: Method, classes: impl Iterator<Item = Class> + Clone) -> f32 {
        classes.clone().for_each(|class| *entry(&mut self.tally, class.0) += 1.0);
        let (history, mut misfits) = (entry(&mut self.methods, method.0), 0.0);
        history.requests = COUNTS_MEMORY_REQUESTS.min(history.requests + 1.0);
        let mut take = |class: Class| std::mem::take(&mut self.tally[usize::from(class.0)]);
        history.counts.retain_mut(|(class, mean)| {
            let count = take(*class);
            let found = 1.0 - self.classes.get(usize::from(class.0)).map_or(0.0, |it| self::mean(it.leftovers));
            misfits += if (*mean / found - 1.0).abs() < ONCE_MARGIN { (count - 1.0).abs().min(1.0) } else { 0.0 };
            *mean += (count - *mean) / history.requests;
            *mean > COUNT_FORGOTTEN
        });
        let new = classes.map(|class| (class, take(class) / history.requests)).filter(|&(_, mean)| mean > 0.0);
        history.counts.extend(new);
        history.misfits.add(1.0, misfits.min(1.0));
        misfits
    }
}
