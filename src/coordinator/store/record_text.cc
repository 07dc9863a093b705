#include "coordinator/store/record_text.h"

#include <algorithm>
#include <stdexcept>

namespace ringcheck::coordinator {

void RecordWriter::write(const std::string& value) {
  if (!std::ranges::all_of(value, [](char letter) { return letter >= ' ' && letter <= '~'; })) {
    text += nlohmann::json(value).dump();
    return;
  }
  text += '"';
  for (const char letter : value) {
    if (letter == '"' || letter == '\\') text += '\\';
    text += letter;
  }
  text += '"';
}

void RecordWriter::write(const std::map<std::string, std::string>& pairs) {
  text += '{';
  for (const auto& [name, value] : pairs) {
    write(name);
    text += ':';
    write(value);
    text += ',';
  }
  close('}');
}

void RecordWriter::close(char bracket) {
  if (text.back() == ',') text.pop_back();
  text += bracket;
}

void RecordReader::read(std::string& value) {
  const std::string_view quoted = skip();
  if (quoted[0] != '"') fail();
  value = quoted.substr(1, quoted.size() - 2);
  size_t kept = std::min(value.find('\\'), value.size());
  for (size_t next = kept; next < value.size(); ++next) {
    const bool is_escaped = value[next] == '\\';
    if (is_escaped) ++next;
    if (is_escaped && value[next] != '"') {
      value = nlohmann::json::parse(quoted).get<std::string>();
      return;
    }
    value[kept++] = value[next];
  }
  value.resize(kept);
}

void RecordReader::read(std::map<std::string, std::string>& pairs) {
  for (expect('{'); !take('}'); take(',')) {
    std::string name;
    read(name);
    expect(':');
    read(pairs.try_emplace(pairs.end(), std::move(name))->second);
  }
}

std::string_view RecordReader::skip() {
  skip_spaces();
  size_t end = 0;
  for (int depth = 0; end < rest_.size(); ++end) {
    const char letter = rest_[end];
    const bool closes = letter == '}' || letter == ']';
    if (depth == 0 && (closes || letter == ',' || letter == ':' || letter <= ' ')) break;
    if (closes) --depth;
    if (letter == '{' || letter == '[') ++depth;
    if (letter != '"') continue;
    for (++end; end < rest_.size() && rest_[end] != '"';) end += rest_[end] == '\\' ? 2 : 1;
  }
  if (end == 0 || end >= rest_.size()) fail();
  const std::string_view value = rest_.substr(0, end);
  rest_.remove_prefix(end);
  return value;
}

std::string_view RecordReader::skip_key() {
  const std::string_view quoted = skip();
  expect(':');
  return quoted.substr(1, quoted.size() - 2);
}

void RecordReader::skip_spaces() {
  while (!rest_.empty() && rest_[0] <= ' ') rest_.remove_prefix(1);
}

bool RecordReader::take(char token) {
  skip_spaces();
  const bool is_next = rest_.starts_with(token);
  if (is_next) rest_.remove_prefix(1);
  return is_next;
}

void RecordReader::expect(char token) {
  if (!take(token)) fail();
}

void RecordReader::fail() { throw std::runtime_error("a stored record is malformed"); }

}  // namespace ringcheck::coordinator
