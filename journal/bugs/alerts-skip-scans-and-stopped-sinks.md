# A stopped sink silenced HoldExpiring, and a scan silenced the alerts on lag

**Found by** a model's reading of the rules, which promtool confirmed.

**How it showed** A stopped sink with an hour of its hold left raised no `HoldExpiring`. A subscription that was being rescanned could fall any distance behind with no alert.

**Cause** The rules went by the state alone. `failed` was taken for "has no history to lose", and only `running` for "should keep up".

**Fix** `HoldExpiring` skips a failed subscription only if nothing is held. The rules on lag cover `scanning`, but for the position of an exact snapshot, which the new gauge `scan_rolling` tells apart. A scan has no watermark, so there `WatermarkStuck` reads the resolved lag.

**Test** `TestAlertRules`, case "scans, and a sink that has stopped".
