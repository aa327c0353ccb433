fn main() {
    // Embedding alone notices a changed file, but not a new one.
    println!("cargo::rerun-if-changed=ui/public");
}
