# What the fixes of 0.4.0 cost

Each bug's entry in [bugs/](bugs) has its own cost.
