# A replica rounded the values of a `DOUBLE` that had been given a scale

**Found by** a model's reading of the code, and then by a test on real servers. The SQL front cannot play it, and no TiDB was run.

**How it showed.** After a change to `DOUBLE(30,2)` that rewrote no row, MySQL and MariaDB had 1.23 where the store had 1.2345. So had a later snapshot.

**Cause.** The sink took a type's scale to hold for all its values.

**Fix.** A float that is given a scale goes without it, and so does one that meets a value with more decimals. That is stored like any widening.

We first guessed that dropping a scale changes no value. But the server's rounding had stored -0.07 as -0.06999999999999995, which the scale had hidden. So a `DOUBLE` with values between -2 and 2 is rescanned when it loses its scale, for whatever reason.

**Cost.** Such a column is shown without its padding zeros.

**Test.** `TestRules`, "a float that gets a scale keeps its digits" and the case after it.
