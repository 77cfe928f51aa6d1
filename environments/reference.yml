# Reference implementations that the tests compare with. Installed into .deps/reference.
channels:
  - conda-forge
  - nodefaults
dependencies:
  - postgresql=18
  - duckdb-cli
