#pragma once

#include <duckdb/common/types/vector.hpp>
#include <memory>

#include "sql/dialect/functions/scalar_kernel.h"

/// Presents DuckDB's vectors to the functions of sql/dialect, without copying them.
namespace fenceline::dialect {

/// Reads the first `row_count` rows of `vector`, in any format. `vector` must outlive it.
class VectorInput final : public InputColumn {
 public:
  VectorInput() = default;
  VectorInput(duckdb::Vector& vector, std::size_t row_count) { attach_vector(vector, row_count); }
  VectorInput(const VectorInput&) = delete;

  void attach_vector(duckdb::Vector& vector, std::size_t row_count);

 private:
  duckdb::UnifiedVectorFormat format_;
  std::unique_ptr<VectorInput> elements_;
};

/// Writes to `vector`, which is flat or, for one row, constant. `vector` must outlive it.
class VectorOutput final : public OutputColumn {
 public:
  explicit VectorOutput(duckdb::Vector& vector) : vector_(vector) { values = vector.GetData(); }

  void set_null(std::size_t row) override;
  void set_string(std::size_t row, std::string_view value) override;
  std::pair<OutputColumn&, std::size_t> allocate_array(std::size_t row,
                                                       std::size_t length) override;

 private:
  duckdb::Vector& vector_;
  std::unique_ptr<VectorOutput> elements_;
};

}  // namespace fenceline::dialect
