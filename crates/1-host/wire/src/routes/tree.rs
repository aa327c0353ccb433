//! Routes in a tree by their segments, so that a path's cost does not grow with their number.

use rustc_hash::FxHashMap;

use super::pattern::{Part, RoutePattern};

#[derive(Clone, Debug, Default)]
pub struct RouteTree {
    patterns: Vec<RoutePattern>,
    root: Node,
}

#[derive(Clone, Debug, Default)]
struct Node {
    literals: FxHashMap<Box<[u8]>, Node>,
    /// One for each way in which a variable is written here, whatever its name.
    variables: Vec<(Part, Node)>,
    /// The places of the patterns that end here, in order.
    ends: Vec<usize>,
}

impl Node {
    fn child(&mut self, part: &Part) -> &mut Node {
        if let Part::Literal(text) = part {
            return self.literals.entry(text.as_bytes().into()).or_default();
        }
        let place = self.variables.iter().position(|(known, _)| known.fits_the_same(part)).unwrap_or_else(|| {
            self.variables.push((part.clone(), Node::default()));
            self.variables.len() - 1
        });
        &mut self.variables[place].1
    }

    /// Visits each node that a beginning of the path leads to, with its depth and the part of a variable's.
    fn walk<'a>(
        &self,
        mut segments: impl Iterator<Item = &'a [u8]> + Clone,
        depth: usize,
        visit: &mut impl FnMut(usize, Option<&Part>, &Node),
    ) {
        let Some(segment) = segments.next() else { return };
        let variables = self.variables.iter().filter(|(part, _)| part.fits(segment));
        let literal = self.literals.get(segment).map(|node| (None, node));
        for (part, node) in variables.map(|(part, node)| (Some(part), node)).chain(literal) {
            visit(depth, part, node);
            node.walk(segments.clone(), depth + 1, visit);
        }
    }
}

impl FromIterator<RoutePattern> for RouteTree {
    fn from_iter<I: IntoIterator<Item = RoutePattern>>(patterns: I) -> Self {
        let (patterns, mut root) = (Vec::from_iter(patterns), Node::default());
        for (place, pattern) in patterns.iter().enumerate() {
            pattern.0.iter().fold(&mut root, |node, part| node.child(part)).ends.push(place);
        }
        RouteTree { patterns, root }
    }
}

impl RouteTree {
    pub fn is_empty(&self) -> bool {
        self.patterns.is_empty()
    }

    fn walk(&self, path: &[u8], mut visit: impl FnMut(usize, Option<&Part>, &Node)) {
        self.root.walk(path[1..].split(|byte| *byte == b'/'), 0, &mut visit);
    }

    /// The patterns that the path begins as, in their order.
    pub(crate) fn beginning(&self, path: &[u8]) -> impl Iterator<Item = &RoutePattern> {
        let mut places = Vec::new();
        self.walk(path, |_, _, node| places.extend_from_slice(&node.ends));
        places.sort_unstable();
        places.into_iter().map(|place| &self.patterns[place])
    }

    /// Whether a pattern says that this segment is a value, however the path goes on.
    pub(super) fn has_variable_at(&self, depth: usize, path: &[u8]) -> bool {
        let mut has_one = false;
        self.walk(path, |at, part, _| has_one |= at == depth && matches!(part, Some(Part::Variable { .. })));
        has_one
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_path_meets_only_the_routes_that_it_could_fit() {
        let routes = (0..12_000).map(|it| format!("/api/depot{}/{{id}}/part{}", it / 30, it % 30));
        let (tree, mut visits) = (RouteTree::from_iter(routes.map(|it| it.parse().unwrap())), 0);
        tree.walk(b"/api/depot399/7/part29", |_, _, _| visits += 1);
        assert_eq!((visits, tree.beginning(b"/api/depot399/7/part29").count()), (4, 1));
        assert_eq!([1, 2].map(|depth| tree.has_variable_at(depth, b"/api/depot399/7/other")), [false, true]);
    }

    #[test]
    fn the_first_route_that_fits_wins() {
        let random = &mut SmallRng::seed_from_u64(1067);
        let mut draw = |parts: &[&str], ends: &[&str]| {
            let path =
                String::from_iter((0..random.random_range(1..4)).flat_map(|_| ["/", parts.choose(random).unwrap()]));
            path + ends.choose(random).unwrap()
        };
        for _ in 0..200 {
            let drawn = (0..12).map(|_| draw(&["a", "b", "{x}", "{y}", "{x}.json", "@{x}"], &["", "", "/", "/*rest"]));
            let patterns = Vec::from_iter(drawn.map(|it| it.parse::<RoutePattern>().unwrap()));
            let tree = RouteTree::from_iter(patterns.clone());
            for path in (0..30).map(|_| draw(&["a", "b", "c.json", "@c", ""], &["", "/"])) {
                let [mut of_all, mut of_tree] = [String::new(), String::new()];
                patterns.iter().any(|it| it.write_if_fits(path.as_bytes(), &mut of_all));
                tree.beginning(path.as_bytes()).any(|it| it.write_if_fits(path.as_bytes(), &mut of_tree));
                assert_eq!(of_tree, of_all, "{path}");
            }
        }
    }
}
