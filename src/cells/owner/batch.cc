#include "cells/owner/batch.h"

#include <algorithm>

namespace ringcheck::cells {

std::span<uint64_t> Batch::room_for(size_t states) {
  return std::span(room_).first(std::min(room_.size(), states * steps_.words));
}

void Batch::begin(Kind kind, Cell* cell, std::span<uint64_t> records) {
  kind_ = kind;
  cell_ = cell;
  records_ = rest_ = records;
  size_ = records.size() / steps_.words;
  sums_ = cell != nullptr ? Sums() : holdings_.sums_of(records);
}

void Batch::begin(Cell& cell, size_t states) {
  begin(Kind::kOwn, &cell, holdings_.begin_batch(cell, room_for(states)));
}

void Batch::begin(Kind kind, Pile& debts, size_t states) {
  begin(kind, nullptr, debts.read(room_for(states)));
}

void Batch::take_part() {
  const size_t words = steps_.words;
  value_ = steps_.fingerprinter.progress(rest_.data());
  size_t end = words;
  for (size_t at = words; at < rest_.size(); at += words) {
    if (steps_.fingerprinter.progress(&rest_[at]) != value_) continue;
    if (at != end) std::ranges::swap_ranges(rest_.subspan(at, words), rest_.subspan(end, words));
    end += words;
  }
  part_ = rest_.first(end);
  rest_ = rest_.subspan(end);
}

void Batch::step() {
  const std::span<const uint64_t> successors = steps_.successors_of(part_);
  if (kind_ != Kind::kVouched) holdings_.file_successors(successors, cell_, value_);
  steps_.check_successors();
  const uint64_t count = successors.size() / steps_.words;
  uint64_t& transitions = books_.transitions.of_band[holdings_.bands().of(value_)].count;
  transitions = kind_ == Kind::kVouched ? transitions - count : transitions + count;
  const Sums found = cell_ != nullptr ? holdings_.look_up(*cell_, part_) : Sums();
  if (steps_.is_midway()) return;
  sums_ += found;
  measured_ += found.total().count;
  progress_ += found.total().count * value_;
  part_ = {};
}

void Batch::go_on() {
  do {
    if (part_.empty()) take_part();
    step();
  } while (is_open() && !steps_.is_midway());
  if (cell_ == nullptr) steps_.check(records_, sums_.total());
  if (is_open()) return;
  if (kind_ == Kind::kOwn) holdings_.end_batch(*cell_, sums_);
  if (kind_ == Kind::kTrusted) books_.expanded_again += sums_;
  if (kind_ == Kind::kVouched) books_.refiled += holdings_.file(records_);
}

}  // namespace ringcheck::cells
