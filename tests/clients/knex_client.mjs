// Applies and reverts Knex migrations, and prints the schema and rows in between. Connects by the
// PG* variables.
import createKnex from "knex";

const migrations = {
  "1_create": {
    up: (knex) =>
      knex.schema.createTable("refunds", (table) => {
        table.increments();
        table.string("reference", 16).unique();
        table.decimal("amount", 10, 2).notNullable().checkPositive();
        table.enu("state", ["open", "paid"]).defaultTo("open").index();
        table.timestamps(true, true);
      }),
    down: (knex) => knex.schema.dropTable("refunds"),
  },
  "2_alter": {
    up: (knex) =>
      knex.schema
        .alterTable("refunds", (table) => {
          table.string("reference", 64).notNullable().alter();
          table.jsonb("details").defaultTo("{}").comment("From the bank");
          table.renameColumn("amount", "total");
        })
        .createView("open_refunds", (view) =>
          view.as(knex("refunds").select("id", "total", "details").where({ state: "open" })),
        ),
    down: (knex) =>
      knex.schema.dropView("open_refunds").alterTable("refunds", (table) => {
        table.dropColumn("details");
        table.renameColumn("total", "amount");
      }),
  },
};

const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: async (name) => migrations[name],
};
const knex = createKnex({ client: "pg", connection: {}, migrations: { migrationSource } });
console.log(await knex.migrate.up());
await knex("refunds").insert({ reference: "R-1", amount: 5 });
console.log(await knex.migrate.latest(), await knex("open_refunds"));
for (const [name, column] of Object.entries(await knex("refunds").columnInfo()).sort()) {
  console.log(name, column.type, column.maxLength, column.nullable);
}
console.log(await knex.migrate.rollback({}, true), await knex.schema.hasTable("refunds"));
await knex.destroy();
