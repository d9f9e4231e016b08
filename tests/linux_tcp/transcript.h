// What a TCP client has sent in a script, and when. The kernel's are kept under recorded/.
#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "packet/time.h"

namespace ff::lab {

struct Transcript {
  // Each line of the file begins with its wait, in microseconds.
  static Transcript read(const std::filesystem::path& path) {
    std::ifstream file(path);
    if (!file) throw std::runtime_error("cannot read " + path.string());
    Transcript transcript;
    Duration::rep wait = 0;
    for (std::string line; std::getline((file >> wait).ignore(), line);) transcript.add(line, Duration{wait});
    return transcript;
  }

  void write(const std::filesystem::path& path) const {
    std::ofstream file(path);
    for (size_t i = 0; i < lines.size(); ++i) file << waits[i].count() << ' ' << lines[i] << '\n';
    if (!file.flush()) throw std::runtime_error("cannot write " + path.string());
  }

  void add(const std::string& line, Duration wait) {
    lines.push_back(line);
    waits.push_back(wait);
  }

  // The largest difference between two waits, if the packets are the same.
  Duration distance_from(const Transcript& other) const {
    if (lines != other.lines) return Duration::max();
    Duration most{};
    for (size_t i = 0; i < waits.size(); ++i)
      most = std::max(most, std::chrono::abs(waits[i] - other.waits[i]));
    return most;
  }

  std::vector<std::string> lines;
  std::vector<Duration> waits;
};

}  // namespace ff::lab
