# Tests changed for wider states

Read by a second reader (a model).

- Both copies of `TOO_WIDE` grew to pass the limit of 256 KiB. Their assertions are the same.
- So did the variant of `test_the_caveat_stays_if_the_larger_state_is_too_wide`. Its loop is shorter, but it must still fit with one store and be refused with eight. It is as strict.
