# Counters of real width

## The problem

A ring whose `tail > taken` fails at the wrap of a 32-bit counter was `safe` for five messages, with a caveat that nothing had wrapped. Smaller sizes do not help: they keep the modulus above the length, and a modulus is often no parameter.

## How to start near the wrap

| option | what is wrong with it |
|---|---|
| Shrink the modulus | Literals such as `0x7fffffff` and `1 << 31` must shrink with it, and a modulus below twice the window has bugs of its own. |
| Give each wide word and variable a value near its top | `write(link, rx.tail, n + 1)` then sets it back to 1, and `sent < MESSAGES` is false from the start. The sample ring would be accused even when mended. |
| Read every wide value as signed around K | A difference that is stored in such a type turns negative, and `n % WRAP == tail` fails. |
| Keep all values, and rewrite only orders, differences and remainders of counters. Chosen. | A trace shows values from the start, so it can say that `tail > taken` is false with 2 and 0. The message says so. |

Only the last was built; the others failed on paper. It has a second gain: code that survives any wrap, such as `(a - b) % WRAP` or `a != b`, has nothing to rewrite, and its job pays nothing. Any other pays for one or two copies, about 1.5 s each.

What is a counter is a guess from the stores: what counts up, or gets a counter or a loop's count. A type that gets a difference or counts down is none, since programs keep lengths in `uint32_t` too. A wrong guess one way misses a bug, as before. The other way it turns a `safe` into an `incomplete`, never into a violation.

A reader found two false accusations: a counter of 62 bits, which stands for one that never wraps, and an `assert(taken < tail)` in a sound ring. So the widths end at 40 bits, and assertions are left as they are.

Not tried near the wrap: a wrap that is written only with `%` on plain ranges, a test against a constant such as `seq == 0`, properties, lengths of `any`, and under `cpu = arm` a sum that is split over temporaries.

## 16 bits

Levels reach that wrap: the sample takes 524,276 states to depth 196,604, and 16 s of a busy core with its replay. A hunt's runs may now have 30 steps for each message, up to two million, for rings that levels cannot cross.

## `any` for a long length

A million messages behind 1,024 receives have about a billion states. The job now ends `safe for every MESSAGES` after 6,154 forms, in 2 s.

The attempt is part of the plan, with a fiftieth of the estimated states. I first meant it for every job of ten laps or more. That would have replaced the counts of most long jobs of the night, and of the fault tests of stretches, in the last hour before a freeze. So it begins at 100,000 messages. Whether it pays below that is not measured.

## 0.8.0: the guess was replaced

Testers found five spellings that the rewriting missed, and a correct one that it accused (bugs 29 to 34). `wraps-without-guessing.md` has what replaced it.
