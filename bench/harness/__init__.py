"""What the benchmarks in bench/ share. They need only Python's standard library and a ringcheck binary."""
