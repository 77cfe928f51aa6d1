// As JdbcMigrationClient.java, with a named statement. The PG* variables name the server.
import pg from "pg";

const [client, migrator] = [new pg.Client(), new pg.Client()];
await Promise.all([client.connect(), migrator.connect()]);
const insertPayment = (time) =>
  client.query({ name: "insert", text: "INSERT INTO migrated VALUES (1, $1)", values: [time] });

await migrator.query("DROP TABLE IF EXISTS migrated; CREATE TABLE migrated (id int, paid date)");
await insertPayment(new Date(2026, 0, 31, 14, 30));
await migrator.query("TRUNCATE migrated; ALTER TABLE migrated DROP paid, ADD paid timestamp");
await insertPayment(new Date(2026, 0, 31, 14, 30));
await insertPayment(new Date(2026, 1, 1, 14, 30));
const { rows } = await migrator.query("SELECT paid::text FROM migrated");
for (const row of rows) console.log(row.paid);
await Promise.all([client.end(), migrator.end()]);
