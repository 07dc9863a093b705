// The words of the hosts. A single word is a variable, and a ring is a view.
//
// Two rules act on a word at a time other than the program's, and `put` raises an alarm wherever that could
// show:
// - A `write_from` or a read of slots takes its sources at its post, though docs/fabric.md fetches them
// later. So no source may
//   change while the request may yet fetch it.
// - A word of a long result, or of a long or relaxed write, can show *early*, and then shows again when its
// entry is placed. So its
//   location may get no other value in between.
#pragma once

#include <vector>

#include "induction/translation/regions.h"

namespace ringcheck::induction {

class Memory {
 public:
  Memory(const Values& values, const Survey& survey, const Sites& sites, const Logs& logs,
         const Errors& errors, const Regions& regions, System& system);

  const Type& type_of(uint32_t location) const;
  // What the location holds once it is given the value, with an alarm if that does not fit.
  Term fitted(Command& command, uint32_t location, Term value, Location where) const;

  // Each gives a local variable of the command.
  Term fetch(Command& command, const Cell& cell) const;
  // "Gives the thread's own newest buffered store to that word, or else the word in memory."
  Term load(Command& command, uint32_t thread, const Cell& cell) const;

  // The value must fit. `site` is that of the entry which writes it, or kNone.
  void put(Command& command, Cell cell, Term value, uint32_t site) const;
  // Lets the thread's later loads find a value that it is putting in its store buffer, or in memory.
  void note_own(Command& command, uint32_t thread, const Cell& cell, Term value) const;

  // Whether that word of the site's entry in the views' fields can show before the entry is placed.
  Formula can_show_early(uint32_t number, size_t word) const;
  // Then a word shows only with those before it, and the last as the entry is placed.
  bool keeps_word_order(uint32_t number) const;
  // Whether that entry has left its thread's store buffer.
  Formula is_sent(uint32_t site) const;

  // By location: the variable or the view, unless nothing observes it.
  struct Contents {
    std::optional<Term> word;
    uint32_t ring = kNone;
    Term top;
  };
  const Contents& contents(uint32_t location) const { return contents_[location]; }

 private:
  void add_location(uint32_t number, System& system);
  uint32_t store_site(uint32_t thread, uint32_t location) const;
  Formula same_slot(uint32_t location, Term one, Term other) const;
  Formula can_fetch(uint32_t number) const;
  void guard_sources(Command& command, const Cell& cell, Term value, uint32_t writer) const;
  void guard_early_words(Command& command, const Cell& cell, Term value) const;

  const Values& values_;
  const Survey& survey_;
  const Sites& sites_;
  const Logs& logs_;
  const Errors& errors_;
  const Regions& regions_;
  const System& system_;
  std::vector<Contents> contents_;
  std::map<uint32_t, Term> newest_;  // By the site of a store to a single word that its thread also reads.
};

}  // namespace ringcheck::induction
