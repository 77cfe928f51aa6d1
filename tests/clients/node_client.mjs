// Prints what node-postgres observes. The PG* environment variables name the server.
import pg from "pg";
import Cursor from "pg-cursor";

const pool = new pg.Pool({ max: 4 });
const printResult = ({ command, rowCount, rows, fields }) =>
  console.log(JSON.stringify([command, rowCount, rows, fields.map((field) => field.dataTypeID)]));

const client = await pool.connect();
await client.query("BEGIN");
for (let number = 0; number < 20; ++number) {
  const token = `a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a${10 + number}`;
  const time = new Date(Date.UTC(2026, 0, 1 + number, 12));
  await client.query({
    name: "insert_line",
    text: "INSERT INTO lines VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)",
    values: [number, "9007199254740993", time, `${number}.1234`, number, number / 4, number / 3,
             number % 2 ? "é'" : null, time, token, Buffer.from([0, number])],
  });
}
await client.query("COMMIT");

const cursor = client.query(new Cursor("SELECT line_no FROM lines ORDER BY 1 DESC"));
for (let rows; (rows = await cursor.read(8)).length > 0; ) console.log(JSON.stringify(rows));
await cursor.close();

await client
  .query("INSERT INTO lines (account_id, line_no) VALUES ($1, 0)", ["9007199254740993"])
  .catch((error) => console.log(error.code));
(await client.query("SELECT 1 AS one; SELECT count(*), sum(amount) FROM lines")).forEach(printResult);
client.release();

const lookups = [[0, 1], [2], [], [18, 19, 20]].map((numbers) =>
  pool.query("SELECT * FROM lines WHERE line_no = ANY ($1) ORDER BY line_no", [numbers]),
);
(await Promise.all(lookups)).forEach(printResult);
printResult(await pool.query("DELETE FROM lines WHERE line_no >= $1", [0]));
await pool.end();
