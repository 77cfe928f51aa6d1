# The Python drivers that `make test-clients` runs. Installed into .deps/python-clients.
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.13
  - asyncpg=0.31
  - psycopg2=2.9
  - django=5.2
  - alembic=1.18
  - sqlalchemy=2.1
