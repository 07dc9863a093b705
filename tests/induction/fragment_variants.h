// Random variants that mostly keep to what induction translates, so that each of its rules meets each other.
// The same seed always gives the same variant.
#pragma once

#include <functional>

#include "compiler/walk/dice.h"
#include "language/program.h"

namespace ringcheck::induction {

// Draws again until `check` would accept the variant.
Variant first_valid_variant(const std::function<Variant()>& draw);

// Mostly one of the texts whose bit the mask has. A variant that keeps to one mask has those meet often.
std::string favoured(walking::Dice& dice, uint64_t mask, std::initializer_list<std::string> texts);

// Threads of a few random statements. Many hang.
Variant random_statements(uint64_t seed);

// A few posts and a few steps of other threads, which all meet at two or three words. It has no loop or wait
// but those of `poll`, `recv` and the like, so all its runs can be listed.
Variant random_race(uint64_t seed);

// A litmus test with its lines or settings changed.
Variant mutant_of_litmus_test(uint64_t seed);

// An example that induction proves, with its lines or settings changed, and long enough to have counters.
Variant mutant_of_ring(uint64_t seed);

}  // namespace ringcheck::induction
