//! What the chart's text shows. `.ci/checks/kubernetes` runs it.

#[test]
#[should_panic(expected = "one Secret has them all")]
fn known_issue_a_nodes_machine_gets_only_that_nodes_key() {
    let nodes = include_str!("../../../../deploy/helm/reqpath/templates/nodes.yaml");
    assert!(!nodes.contains("secretName: {{ $name }}-node,"), "one Secret has them all");
}

#[test]
fn an_installation_passes_only_options_that_the_earlier_image_knows() {
    let orders = include_str!("../../../../deploy/helm/reqpath/templates/orders.yaml");
    assert!(orders.contains(r#"$found := list "found" "--wait=30m" }}"#));
}
