from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
UNSEEN_ROWS_GONE: UnseenRows
UNSEEN_ROWS_NONE: UnseenRows
UNSEEN_ROWS_PENDING: UnseenRows
UNSEEN_ROWS_SCANNING: UnseenRows
UNSEEN_ROWS_UNSPECIFIED: UnseenRows

class AckRequest(_message.Message):
    __slots__ = ["name", "position"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    name: str
    position: bytes
    def __init__(self, name: _Optional[str] = ..., position: _Optional[bytes] = ...) -> None: ...

class AckResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class ArchiveNotes(_message.Message):
    __slots__ = ["forgotten_id", "former_rules", "tables", "unseen_ts"]
    class Rules(_message.Message):
        __slots__ = ["tables", "until_ts"]
        TABLES_FIELD_NUMBER: _ClassVar[int]
        UNTIL_TS_FIELD_NUMBER: _ClassVar[int]
        tables: _containers.RepeatedScalarFieldContainer[str]
        until_ts: int
        def __init__(self, until_ts: _Optional[int] = ..., tables: _Optional[_Iterable[str]] = ...) -> None: ...
    class Table(_message.Message):
        __slots__ = ["departed", "former_ids", "gone", "id", "left_names", "lost_names"]
        DEPARTED_FIELD_NUMBER: _ClassVar[int]
        FORMER_IDS_FIELD_NUMBER: _ClassVar[int]
        GONE_FIELD_NUMBER: _ClassVar[int]
        ID_FIELD_NUMBER: _ClassVar[int]
        LEFT_NAMES_FIELD_NUMBER: _ClassVar[int]
        LOST_NAMES_FIELD_NUMBER: _ClassVar[int]
        departed: bool
        former_ids: _containers.RepeatedScalarFieldContainer[int]
        gone: bool
        id: int
        left_names: _containers.RepeatedScalarFieldContainer[int]
        lost_names: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, id: _Optional[int] = ..., left_names: _Optional[_Iterable[int]] = ..., lost_names: _Optional[_Iterable[int]] = ..., former_ids: _Optional[_Iterable[int]] = ..., gone: bool = ..., departed: bool = ...) -> None: ...
    FORGOTTEN_ID_FIELD_NUMBER: _ClassVar[int]
    FORMER_RULES_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    UNSEEN_TS_FIELD_NUMBER: _ClassVar[int]
    forgotten_id: int
    former_rules: _containers.RepeatedCompositeFieldContainer[ArchiveNotes.Rules]
    tables: _containers.RepeatedCompositeFieldContainer[ArchiveNotes.Table]
    unseen_ts: int
    def __init__(self, former_rules: _Optional[_Iterable[_Union[ArchiveNotes.Rules, _Mapping]]] = ..., tables: _Optional[_Iterable[_Union[ArchiveNotes.Table, _Mapping]]] = ..., forgotten_id: _Optional[int] = ..., unseen_ts: _Optional[int] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ["commit_ts", "key", "op", "previous_value", "start_ts", "value"]
    class Op(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    COMMIT_TS_FIELD_NUMBER: _ClassVar[int]
    DELETE: Change.Op
    KEY_FIELD_NUMBER: _ClassVar[int]
    OP_FIELD_NUMBER: _ClassVar[int]
    OP_UNSPECIFIED: Change.Op
    PREVIOUS_VALUE_FIELD_NUMBER: _ClassVar[int]
    PUT: Change.Op
    SNAPSHOT: Change.Op
    START_TS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    commit_ts: int
    key: bytes
    op: Change.Op
    previous_value: bytes
    start_ts: int
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., commit_ts: _Optional[int] = ..., op: _Optional[_Union[Change.Op, str]] = ..., value: _Optional[bytes] = ..., previous_value: _Optional[bytes] = ..., start_ts: _Optional[int] = ...) -> None: ...

class ChangeSubscriptionRequest(_message.Message):
    __slots__ = ["add", "add_tables", "changes_only", "columns", "confirmed", "if_epoch", "name", "new_tables", "parts", "preview", "remove", "renames", "rescan", "rescan_tables", "snapshot", "sql_keys_only", "swaps", "tables", "where"]
    ADD_FIELD_NUMBER: _ClassVar[int]
    ADD_TABLES_FIELD_NUMBER: _ClassVar[int]
    CHANGES_ONLY_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    IF_EPOCH_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    NEW_TABLES_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    PREVIEW_FIELD_NUMBER: _ClassVar[int]
    REMOVE_FIELD_NUMBER: _ClassVar[int]
    RENAMES_FIELD_NUMBER: _ClassVar[int]
    RESCAN_FIELD_NUMBER: _ClassVar[int]
    RESCAN_TABLES_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SQL_KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    SWAPS_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    WHERE_FIELD_NUMBER: _ClassVar[int]
    add: Keys
    add_tables: _containers.RepeatedScalarFieldContainer[str]
    changes_only: bool
    columns: Rules
    confirmed: str
    if_epoch: int
    name: str
    new_tables: Rules
    parts: int
    preview: bool
    remove: Keys
    renames: SubscriptionSpec.Renames
    rescan: Keys
    rescan_tables: _containers.RepeatedScalarFieldContainer[str]
    snapshot: bool
    sql_keys_only: bool
    swaps: SubscriptionSpec.Swaps
    tables: Rules
    where: Rules
    def __init__(self, name: _Optional[str] = ..., add: _Optional[_Union[Keys, _Mapping]] = ..., remove: _Optional[_Union[Keys, _Mapping]] = ..., rescan: _Optional[_Union[Keys, _Mapping]] = ..., rescan_tables: _Optional[_Iterable[str]] = ..., add_tables: _Optional[_Iterable[str]] = ..., columns: _Optional[_Union[Rules, _Mapping]] = ..., where: _Optional[_Union[Rules, _Mapping]] = ..., new_tables: _Optional[_Union[Rules, _Mapping]] = ..., swaps: _Optional[_Union[SubscriptionSpec.Swaps, str]] = ..., renames: _Optional[_Union[SubscriptionSpec.Renames, str]] = ..., tables: _Optional[_Union[Rules, _Mapping]] = ..., preview: bool = ..., confirmed: _Optional[str] = ..., parts: _Optional[int] = ..., changes_only: bool = ..., snapshot: bool = ..., if_epoch: _Optional[int] = ..., sql_keys_only: bool = ...) -> None: ...

class Changes(_message.Message):
    __slots__ = ["changes"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ...) -> None: ...

class Checkpoint(_message.Message):
    __slots__ = ["position", "resume_ts", "watermark"]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    RESUME_TS_FIELD_NUMBER: _ClassVar[int]
    WATERMARK_FIELD_NUMBER: _ClassVar[int]
    position: bytes
    resume_ts: int
    watermark: int
    def __init__(self, position: _Optional[bytes] = ..., resume_ts: _Optional[int] = ..., watermark: _Optional[int] = ...) -> None: ...

class ClaimSubscriptionsRequest(_message.Message):
    __slots__ = ["names"]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    names: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, names: _Optional[_Iterable[str]] = ...) -> None: ...

class ClusterStatus(_message.Message):
    __slots__ = ["cluster_id", "gc_hold_ts", "gc_holder", "gc_safepoint", "loss_forecast", "nodes", "now_ts", "other_gc_holders", "pullers", "queues", "scan_cap", "settled", "slices", "unsettled_reason"]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    GC_HOLDER_FIELD_NUMBER: _ClassVar[int]
    GC_HOLD_TS_FIELD_NUMBER: _ClassVar[int]
    GC_SAFEPOINT_FIELD_NUMBER: _ClassVar[int]
    LOSS_FORECAST_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    NOW_TS_FIELD_NUMBER: _ClassVar[int]
    OTHER_GC_HOLDERS_FIELD_NUMBER: _ClassVar[int]
    PULLERS_FIELD_NUMBER: _ClassVar[int]
    QUEUES_FIELD_NUMBER: _ClassVar[int]
    SCAN_CAP_FIELD_NUMBER: _ClassVar[int]
    SETTLED_FIELD_NUMBER: _ClassVar[int]
    SLICES_FIELD_NUMBER: _ClassVar[int]
    UNSETTLED_REASON_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    gc_hold_ts: int
    gc_holder: str
    gc_safepoint: int
    loss_forecast: LossForecast
    nodes: _containers.RepeatedCompositeFieldContainer[NodeStatus]
    now_ts: int
    other_gc_holders: _containers.RepeatedScalarFieldContainer[str]
    pullers: _containers.RepeatedCompositeFieldContainer[PullerStatus]
    queues: _containers.RepeatedCompositeFieldContainer[QueueStatus]
    scan_cap: int
    settled: bool
    slices: _containers.RepeatedCompositeFieldContainer[Slice]
    unsettled_reason: str
    def __init__(self, cluster_id: _Optional[int] = ..., now_ts: _Optional[int] = ..., gc_safepoint: _Optional[int] = ..., scan_cap: _Optional[int] = ..., pullers: _Optional[_Iterable[_Union[PullerStatus, _Mapping]]] = ..., slices: _Optional[_Iterable[_Union[Slice, _Mapping]]] = ..., nodes: _Optional[_Iterable[_Union[NodeStatus, _Mapping]]] = ..., queues: _Optional[_Iterable[_Union[QueueStatus, _Mapping]]] = ..., loss_forecast: _Optional[_Union[LossForecast, _Mapping]] = ..., settled: bool = ..., unsettled_reason: _Optional[str] = ..., gc_holder: _Optional[str] = ..., gc_hold_ts: _Optional[int] = ..., other_gc_holders: _Optional[_Iterable[str]] = ...) -> None: ...

class Column(_message.Message):
    __slots__ = ["added_value", "auto_increment", "charset", "collation", "comment", "default_expression", "default_value", "generated_expression", "id", "length", "local_defaults", "members", "name", "nullable", "on_update_current_timestamp", "original_default", "position", "scale", "type", "unsigned", "zerofill"]
    class Type(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ADDED_VALUE_FIELD_NUMBER: _ClassVar[int]
    AUTO_INCREMENT_FIELD_NUMBER: _ClassVar[int]
    BIGINT: Column.Type
    BINARY: Column.Type
    BIT: Column.Type
    BLOB: Column.Type
    CHAR: Column.Type
    CHARSET_FIELD_NUMBER: _ClassVar[int]
    COLLATION_FIELD_NUMBER: _ClassVar[int]
    COMMENT_FIELD_NUMBER: _ClassVar[int]
    DATE: Column.Type
    DATETIME: Column.Type
    DECIMAL: Column.Type
    DEFAULT_EXPRESSION_FIELD_NUMBER: _ClassVar[int]
    DEFAULT_VALUE_FIELD_NUMBER: _ClassVar[int]
    DOUBLE: Column.Type
    ENUM: Column.Type
    FLOAT: Column.Type
    GENERATED_EXPRESSION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    INT: Column.Type
    JSON: Column.Type
    LENGTH_FIELD_NUMBER: _ClassVar[int]
    LOCAL_DEFAULTS_FIELD_NUMBER: _ClassVar[int]
    LONGBLOB: Column.Type
    LONGTEXT: Column.Type
    MEDIUMBLOB: Column.Type
    MEDIUMINT: Column.Type
    MEDIUMTEXT: Column.Type
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    NULLABLE_FIELD_NUMBER: _ClassVar[int]
    ON_UPDATE_CURRENT_TIMESTAMP_FIELD_NUMBER: _ClassVar[int]
    ORIGINAL_DEFAULT_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    SCALE_FIELD_NUMBER: _ClassVar[int]
    SET: Column.Type
    SMALLINT: Column.Type
    TEXT: Column.Type
    TIME: Column.Type
    TIMESTAMP: Column.Type
    TINYBLOB: Column.Type
    TINYINT: Column.Type
    TINYTEXT: Column.Type
    TYPE_FIELD_NUMBER: _ClassVar[int]
    TYPE_UNSPECIFIED: Column.Type
    UNSIGNED_FIELD_NUMBER: _ClassVar[int]
    VARBINARY: Column.Type
    VARCHAR: Column.Type
    VECTOR: Column.Type
    YEAR: Column.Type
    ZEROFILL_FIELD_NUMBER: _ClassVar[int]
    added_value: Value
    auto_increment: bool
    charset: str
    collation: str
    comment: str
    default_expression: str
    default_value: str
    generated_expression: str
    id: int
    length: int
    local_defaults: bool
    members: _containers.RepeatedScalarFieldContainer[str]
    name: str
    nullable: bool
    on_update_current_timestamp: bool
    original_default: str
    position: int
    scale: int
    type: Column.Type
    unsigned: bool
    zerofill: bool
    def __init__(self, id: _Optional[int] = ..., name: _Optional[str] = ..., position: _Optional[int] = ..., type: _Optional[_Union[Column.Type, str]] = ..., unsigned: bool = ..., nullable: bool = ..., length: _Optional[int] = ..., scale: _Optional[int] = ..., charset: _Optional[str] = ..., collation: _Optional[str] = ..., members: _Optional[_Iterable[str]] = ..., default_value: _Optional[str] = ..., default_expression: _Optional[str] = ..., original_default: _Optional[str] = ..., local_defaults: bool = ..., generated_expression: _Optional[str] = ..., auto_increment: bool = ..., on_update_current_timestamp: bool = ..., zerofill: bool = ..., comment: _Optional[str] = ..., added_value: _Optional[_Union[Value, _Mapping]] = ...) -> None: ...

class CreateSubscriptionRequest(_message.Message):
    __slots__ = ["claim", "preview", "spec", "sql_keys_only"]
    CLAIM_FIELD_NUMBER: _ClassVar[int]
    PREVIEW_FIELD_NUMBER: _ClassVar[int]
    SPEC_FIELD_NUMBER: _ClassVar[int]
    SQL_KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    claim: bool
    preview: bool
    spec: SubscriptionSpec
    sql_keys_only: bool
    def __init__(self, spec: _Optional[_Union[SubscriptionSpec, _Mapping]] = ..., claim: bool = ..., sql_keys_only: bool = ..., preview: bool = ...) -> None: ...

class DeleteSubscriptionRequest(_message.Message):
    __slots__ = ["if_epoch", "name"]
    IF_EPOCH_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    if_epoch: int
    name: str
    def __init__(self, name: _Optional[str] = ..., if_epoch: _Optional[int] = ...) -> None: ...

class DeleteSubscriptionResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class DescribeSubscriptionRequest(_message.Message):
    __slots__ = ["name", "slowest", "with_tables", "without_keys"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SLOWEST_FIELD_NUMBER: _ClassVar[int]
    WITHOUT_KEYS_FIELD_NUMBER: _ClassVar[int]
    WITH_TABLES_FIELD_NUMBER: _ClassVar[int]
    name: str
    slowest: int
    with_tables: bool
    without_keys: bool
    def __init__(self, name: _Optional[str] = ..., slowest: _Optional[int] = ..., without_keys: bool = ..., with_tables: bool = ...) -> None: ...

class Difference(_message.Message):
    __slots__ = ["database", "key", "kind", "row", "table"]
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    CHANGED: Difference.Kind
    DATABASE_FIELD_NUMBER: _ClassVar[int]
    EXTRA: Difference.Kind
    KEY_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    KIND_UNSPECIFIED: Difference.Kind
    MISSING: Difference.Kind
    ROW_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    database: str
    key: bytes
    kind: Difference.Kind
    row: str
    table: str
    def __init__(self, kind: _Optional[_Union[Difference.Kind, str]] = ..., database: _Optional[str] = ..., table: _Optional[str] = ..., key: _Optional[bytes] = ..., row: _Optional[str] = ...) -> None: ...

class Edit(_message.Message):
    __slots__ = ["brings", "clear", "divided", "edition", "former_allow_list", "former_columns", "former_division", "former_new_tables", "former_tables", "former_where", "merged", "passed", "reassigns", "rescan", "scan", "scans_moved", "unscanned_adds"]
    class Brings(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    BRINGS_ALL: Edit.Brings
    BRINGS_CHANGED: Edit.Brings
    BRINGS_FIELD_NUMBER: _ClassVar[int]
    BRINGS_NONE: Edit.Brings
    BRINGS_UNSPECIFIED: Edit.Brings
    CLEAR_FIELD_NUMBER: _ClassVar[int]
    DIVIDED_FIELD_NUMBER: _ClassVar[int]
    EDITION_FIELD_NUMBER: _ClassVar[int]
    FORMER_ALLOW_LIST_FIELD_NUMBER: _ClassVar[int]
    FORMER_COLUMNS_FIELD_NUMBER: _ClassVar[int]
    FORMER_DIVISION_FIELD_NUMBER: _ClassVar[int]
    FORMER_NEW_TABLES_FIELD_NUMBER: _ClassVar[int]
    FORMER_TABLES_FIELD_NUMBER: _ClassVar[int]
    FORMER_WHERE_FIELD_NUMBER: _ClassVar[int]
    MERGED_FIELD_NUMBER: _ClassVar[int]
    PASSED_FIELD_NUMBER: _ClassVar[int]
    REASSIGNS_FIELD_NUMBER: _ClassVar[int]
    RESCAN_FIELD_NUMBER: _ClassVar[int]
    SCANS_MOVED_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    UNSCANNED_ADDS_FIELD_NUMBER: _ClassVar[int]
    brings: Edit.Brings
    clear: _containers.RepeatedCompositeFieldContainer[KeyRange]
    divided: bool
    edition: int
    former_allow_list: bytes
    former_columns: _containers.RepeatedScalarFieldContainer[str]
    former_division: FormerDivision
    former_new_tables: _containers.RepeatedScalarFieldContainer[str]
    former_tables: _containers.RepeatedScalarFieldContainer[str]
    former_where: _containers.RepeatedScalarFieldContainer[str]
    merged: bool
    passed: _containers.RepeatedCompositeFieldContainer[KeyRange]
    reassigns: bool
    rescan: _containers.RepeatedCompositeFieldContainer[KeyRange]
    scan: _containers.RepeatedCompositeFieldContainer[KeyRange]
    scans_moved: bool
    unscanned_adds: _containers.RepeatedCompositeFieldContainer[KeyRange]
    def __init__(self, edition: _Optional[int] = ..., former_tables: _Optional[_Iterable[str]] = ..., former_columns: _Optional[_Iterable[str]] = ..., former_where: _Optional[_Iterable[str]] = ..., former_new_tables: _Optional[_Iterable[str]] = ..., former_allow_list: _Optional[bytes] = ..., brings: _Optional[_Union[Edit.Brings, str]] = ..., scan: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., clear: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., divided: bool = ..., rescan: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., unscanned_adds: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., passed: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., merged: bool = ..., reassigns: bool = ..., scans_moved: bool = ..., former_division: _Optional[_Union[FormerDivision, _Mapping]] = ...) -> None: ...

class Effects(_message.Message):
    __slots__ = ["deleted", "destination", "empties", "loaded", "moves", "reloaded"]
    class Scope(_message.Message):
        __slots__ = ["count", "ranges", "tables"]
        COUNT_FIELD_NUMBER: _ClassVar[int]
        RANGES_FIELD_NUMBER: _ClassVar[int]
        TABLES_FIELD_NUMBER: _ClassVar[int]
        count: int
        ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
        tables: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., tables: _Optional[_Iterable[str]] = ..., count: _Optional[int] = ...) -> None: ...
    DELETED_FIELD_NUMBER: _ClassVar[int]
    DESTINATION_FIELD_NUMBER: _ClassVar[int]
    EMPTIES_FIELD_NUMBER: _ClassVar[int]
    LOADED_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    RELOADED_FIELD_NUMBER: _ClassVar[int]
    deleted: Effects.Scope
    destination: str
    empties: bool
    loaded: Effects.Scope
    moves: bool
    reloaded: Effects.Scope
    def __init__(self, loaded: _Optional[_Union[Effects.Scope, _Mapping]] = ..., reloaded: _Optional[_Union[Effects.Scope, _Mapping]] = ..., deleted: _Optional[_Union[Effects.Scope, _Mapping]] = ..., moves: bool = ..., destination: _Optional[str] = ..., empties: bool = ...) -> None: ...

class Export(_message.Message):
    __slots__ = ["catalog_id", "claim", "cluster_id", "current", "format_version", "holds", "next_after", "old_cluster_gone", "scan_cap", "subscriptions"]
    CATALOG_ID_FIELD_NUMBER: _ClassVar[int]
    CLAIM_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    CURRENT_FIELD_NUMBER: _ClassVar[int]
    FORMAT_VERSION_FIELD_NUMBER: _ClassVar[int]
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    NEXT_AFTER_FIELD_NUMBER: _ClassVar[int]
    OLD_CLUSTER_GONE_FIELD_NUMBER: _ClassVar[int]
    SCAN_CAP_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIPTIONS_FIELD_NUMBER: _ClassVar[int]
    catalog_id: int
    claim: bool
    cluster_id: int
    current: bool
    format_version: int
    holds: _containers.RepeatedScalarFieldContainer[int]
    next_after: str
    old_cluster_gone: bool
    scan_cap: int
    subscriptions: _containers.RepeatedCompositeFieldContainer[ExportedSubscription]
    def __init__(self, format_version: _Optional[int] = ..., cluster_id: _Optional[int] = ..., subscriptions: _Optional[_Iterable[_Union[ExportedSubscription, _Mapping]]] = ..., current: bool = ..., next_after: _Optional[str] = ..., scan_cap: _Optional[int] = ..., holds: _Optional[_Iterable[int]] = ..., old_cluster_gone: bool = ..., catalog_id: _Optional[int] = ..., claim: bool = ...) -> None: ...

class ExportSubscriptionsRequest(_message.Message):
    __slots__ = ["after"]
    AFTER_FIELD_NUMBER: _ClassVar[int]
    after: str
    def __init__(self, after: _Optional[str] = ...) -> None: ...

class ExportedPart(_message.Message):
    __slots__ = ["checkpoint_ts", "edition", "ranges", "session", "snapshot_bytes", "snapshot_rows", "unscanned"]
    CHECKPOINT_TS_FIELD_NUMBER: _ClassVar[int]
    EDITION_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_BYTES_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ROWS_FIELD_NUMBER: _ClassVar[int]
    UNSCANNED_FIELD_NUMBER: _ClassVar[int]
    checkpoint_ts: int
    edition: int
    ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    session: int
    snapshot_bytes: int
    snapshot_rows: int
    unscanned: _containers.RepeatedCompositeFieldContainer[KeyRange]
    def __init__(self, ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., checkpoint_ts: _Optional[int] = ..., unscanned: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., session: _Optional[int] = ..., snapshot_rows: _Optional[int] = ..., snapshot_bytes: _Optional[int] = ..., edition: _Optional[int] = ...) -> None: ...

class ExportedSubscription(_message.Message):
    __slots__ = ["allow_list", "archive_notes", "base_edition", "changes_only_keys", "create_time", "created_digest", "created_priority", "created_scan_rows_per_second", "departure", "edits", "epoch", "forgotten_division", "former_defaults", "former_keys", "generation", "had_snapshot", "harmless_shard_ids", "has_strays", "hashed", "id", "last_shard_id", "left_out", "left_topics", "lineage", "loss", "parts", "passed_keys", "paused", "position_key", "replayed_from_ts", "replayed_stamp", "restored_epoch", "rolling", "sink_identity", "sink_place", "sink_receipts", "skipped_rows", "snapshot", "snapshot_ts", "spec", "split_keys", "stamp", "start_ts", "takeovers", "terms_unix_ms", "unseen_rows", "update_unix_ms"]
    ALLOW_LIST_FIELD_NUMBER: _ClassVar[int]
    ARCHIVE_NOTES_FIELD_NUMBER: _ClassVar[int]
    BASE_EDITION_FIELD_NUMBER: _ClassVar[int]
    CHANGES_ONLY_KEYS_FIELD_NUMBER: _ClassVar[int]
    CREATED_DIGEST_FIELD_NUMBER: _ClassVar[int]
    CREATED_PRIORITY_FIELD_NUMBER: _ClassVar[int]
    CREATED_SCAN_ROWS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    CREATE_TIME_FIELD_NUMBER: _ClassVar[int]
    DEPARTURE_FIELD_NUMBER: _ClassVar[int]
    EDITS_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    FORGOTTEN_DIVISION_FIELD_NUMBER: _ClassVar[int]
    FORMER_DEFAULTS_FIELD_NUMBER: _ClassVar[int]
    FORMER_KEYS_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    HAD_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    HARMLESS_SHARD_IDS_FIELD_NUMBER: _ClassVar[int]
    HASHED_FIELD_NUMBER: _ClassVar[int]
    HAS_STRAYS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LAST_SHARD_ID_FIELD_NUMBER: _ClassVar[int]
    LEFT_OUT_FIELD_NUMBER: _ClassVar[int]
    LEFT_TOPICS_FIELD_NUMBER: _ClassVar[int]
    LINEAGE_FIELD_NUMBER: _ClassVar[int]
    LOSS_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    PASSED_KEYS_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    POSITION_KEY_FIELD_NUMBER: _ClassVar[int]
    REPLAYED_FROM_TS_FIELD_NUMBER: _ClassVar[int]
    REPLAYED_STAMP_FIELD_NUMBER: _ClassVar[int]
    RESTORED_EPOCH_FIELD_NUMBER: _ClassVar[int]
    ROLLING_FIELD_NUMBER: _ClassVar[int]
    SINK_IDENTITY_FIELD_NUMBER: _ClassVar[int]
    SINK_PLACE_FIELD_NUMBER: _ClassVar[int]
    SINK_RECEIPTS_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_ROWS_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_TS_FIELD_NUMBER: _ClassVar[int]
    SPEC_FIELD_NUMBER: _ClassVar[int]
    SPLIT_KEYS_FIELD_NUMBER: _ClassVar[int]
    STAMP_FIELD_NUMBER: _ClassVar[int]
    START_TS_FIELD_NUMBER: _ClassVar[int]
    TAKEOVERS_FIELD_NUMBER: _ClassVar[int]
    TERMS_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    UNSEEN_ROWS_FIELD_NUMBER: _ClassVar[int]
    UPDATE_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    allow_list: bytes
    archive_notes: ArchiveNotes
    base_edition: int
    changes_only_keys: _containers.RepeatedCompositeFieldContainer[KeyRange]
    create_time: _timestamp_pb2.Timestamp
    created_digest: bytes
    created_priority: SubscriptionSpec.Priority
    created_scan_rows_per_second: int
    departure: bytes
    edits: _containers.RepeatedCompositeFieldContainer[Edit]
    epoch: int
    forgotten_division: int
    former_defaults: bool
    former_keys: _containers.RepeatedCompositeFieldContainer[KeyRange]
    generation: int
    had_snapshot: bool
    harmless_shard_ids: _containers.RepeatedScalarFieldContainer[int]
    has_strays: bool
    hashed: bool
    id: int
    last_shard_id: int
    left_out: _containers.RepeatedCompositeFieldContainer[KeyRange]
    left_topics: _containers.RepeatedCompositeFieldContainer[SinkIdentity]
    lineage: bytes
    loss: str
    parts: _containers.RepeatedCompositeFieldContainer[ExportedPart]
    passed_keys: _containers.RepeatedCompositeFieldContainer[PassedKey]
    paused: bool
    position_key: bytes
    replayed_from_ts: int
    replayed_stamp: int
    restored_epoch: int
    rolling: bool
    sink_identity: SinkIdentity
    sink_place: str
    sink_receipts: SinkReceipts
    skipped_rows: bool
    snapshot: bool
    snapshot_ts: int
    spec: SubscriptionSpec
    split_keys: _containers.RepeatedCompositeFieldContainer[KeyRange]
    stamp: int
    start_ts: int
    takeovers: bytes
    terms_unix_ms: int
    unseen_rows: UnseenRows
    update_unix_ms: int
    def __init__(self, spec: _Optional[_Union[SubscriptionSpec, _Mapping]] = ..., id: _Optional[int] = ..., create_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., start_ts: _Optional[int] = ..., generation: _Optional[int] = ..., paused: bool = ..., parts: _Optional[_Iterable[_Union[ExportedPart, _Mapping]]] = ..., snapshot: bool = ..., rolling: bool = ..., loss: _Optional[str] = ..., hashed: bool = ..., base_edition: _Optional[int] = ..., edits: _Optional[_Iterable[_Union[Edit, _Mapping]]] = ..., created_digest: _Optional[bytes] = ..., forgotten_division: _Optional[int] = ..., sink_identity: _Optional[_Union[SinkIdentity, _Mapping]] = ..., has_strays: bool = ..., passed_keys: _Optional[_Iterable[_Union[PassedKey, _Mapping]]] = ..., left_out: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., archive_notes: _Optional[_Union[ArchiveNotes, _Mapping]] = ..., left_topics: _Optional[_Iterable[_Union[SinkIdentity, _Mapping]]] = ..., epoch: _Optional[int] = ..., had_snapshot: bool = ..., snapshot_ts: _Optional[int] = ..., skipped_rows: bool = ..., former_keys: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., changes_only_keys: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., created_scan_rows_per_second: _Optional[int] = ..., created_priority: _Optional[_Union[SubscriptionSpec.Priority, str]] = ..., update_unix_ms: _Optional[int] = ..., terms_unix_ms: _Optional[int] = ..., former_defaults: bool = ..., restored_epoch: _Optional[int] = ..., stamp: _Optional[int] = ..., sink_place: _Optional[str] = ..., replayed_stamp: _Optional[int] = ..., replayed_from_ts: _Optional[int] = ..., takeovers: _Optional[bytes] = ..., last_shard_id: _Optional[int] = ..., harmless_shard_ids: _Optional[_Iterable[int]] = ..., split_keys: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., lineage: _Optional[bytes] = ..., allow_list: _Optional[bytes] = ..., position_key: _Optional[bytes] = ..., departure: _Optional[bytes] = ..., unseen_rows: _Optional[_Union[UnseenRows, str]] = ..., sink_receipts: _Optional[_Union[SinkReceipts, _Mapping]] = ...) -> None: ...

class FormerDivision(_message.Message):
    __slots__ = ["acknowledged", "division", "parts", "unscanned"]
    class Acknowledged(_message.Message):
        __slots__ = ["edition", "snapshot_rows", "ts"]
        EDITION_FIELD_NUMBER: _ClassVar[int]
        SNAPSHOT_ROWS_FIELD_NUMBER: _ClassVar[int]
        TS_FIELD_NUMBER: _ClassVar[int]
        edition: int
        snapshot_rows: int
        ts: int
        def __init__(self, ts: _Optional[int] = ..., snapshot_rows: _Optional[int] = ..., edition: _Optional[int] = ...) -> None: ...
    ACKNOWLEDGED_FIELD_NUMBER: _ClassVar[int]
    DIVISION_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    UNSCANNED_FIELD_NUMBER: _ClassVar[int]
    acknowledged: _containers.RepeatedCompositeFieldContainer[FormerDivision.Acknowledged]
    division: int
    parts: _containers.RepeatedCompositeFieldContainer[Keys]
    unscanned: bool
    def __init__(self, division: _Optional[int] = ..., parts: _Optional[_Iterable[_Union[Keys, _Mapping]]] = ..., unscanned: bool = ..., acknowledged: _Optional[_Iterable[_Union[FormerDivision.Acknowledged, _Mapping]]] = ...) -> None: ...

class GetClusterStatusRequest(_message.Message):
    __slots__ = ["without_node_load"]
    WITHOUT_NODE_LOAD_FIELD_NUMBER: _ClassVar[int]
    without_node_load: bool
    def __init__(self, without_node_load: bool = ...) -> None: ...

class Headroom(_message.Message):
    __slots__ = ["held_back", "hot_standby", "resources"]
    class Resource(_message.Message):
        __slots__ = ["bulk_bytes_per_second", "delay_seconds", "limit", "live_use", "name", "over_capacity", "scarce", "use"]
        BULK_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
        DELAY_SECONDS_FIELD_NUMBER: _ClassVar[int]
        LIMIT_FIELD_NUMBER: _ClassVar[int]
        LIVE_USE_FIELD_NUMBER: _ClassVar[int]
        NAME_FIELD_NUMBER: _ClassVar[int]
        OVER_CAPACITY_FIELD_NUMBER: _ClassVar[int]
        SCARCE_FIELD_NUMBER: _ClassVar[int]
        USE_FIELD_NUMBER: _ClassVar[int]
        bulk_bytes_per_second: float
        delay_seconds: float
        limit: float
        live_use: float
        name: str
        over_capacity: bool
        scarce: bool
        use: float
        def __init__(self, name: _Optional[str] = ..., use: _Optional[float] = ..., limit: _Optional[float] = ..., bulk_bytes_per_second: _Optional[float] = ..., delay_seconds: _Optional[float] = ..., scarce: bool = ..., over_capacity: bool = ..., live_use: _Optional[float] = ...) -> None: ...
    HELD_BACK_FIELD_NUMBER: _ClassVar[int]
    HOT_STANDBY_FIELD_NUMBER: _ClassVar[int]
    RESOURCES_FIELD_NUMBER: _ClassVar[int]
    held_back: _containers.RepeatedScalarFieldContainer[str]
    hot_standby: bool
    resources: _containers.RepeatedCompositeFieldContainer[Headroom.Resource]
    def __init__(self, resources: _Optional[_Iterable[_Union[Headroom.Resource, _Mapping]]] = ..., hot_standby: bool = ..., held_back: _Optional[_Iterable[str]] = ...) -> None: ...

class Heartbeat(_message.Message):
    __slots__ = ["waiting_for"]
    WAITING_FOR_FIELD_NUMBER: _ClassVar[int]
    waiting_for: str
    def __init__(self, waiting_for: _Optional[str] = ...) -> None: ...

class ImpliedRules(_message.Message):
    __slots__ = ["columns", "tables", "where"]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    WHERE_FIELD_NUMBER: _ClassVar[int]
    columns: _containers.RepeatedScalarFieldContainer[str]
    tables: _containers.RepeatedScalarFieldContainer[str]
    where: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, tables: _Optional[_Iterable[str]] = ..., columns: _Optional[_Iterable[str]] = ..., where: _Optional[_Iterable[str]] = ...) -> None: ...

class Index(_message.Message):
    __slots__ = ["invisible", "name", "parts", "primary", "unique"]
    class Part(_message.Message):
        __slots__ = ["column", "expression", "prefix_length"]
        COLUMN_FIELD_NUMBER: _ClassVar[int]
        EXPRESSION_FIELD_NUMBER: _ClassVar[int]
        PREFIX_LENGTH_FIELD_NUMBER: _ClassVar[int]
        column: str
        expression: str
        prefix_length: int
        def __init__(self, column: _Optional[str] = ..., expression: _Optional[str] = ..., prefix_length: _Optional[int] = ...) -> None: ...
    INVISIBLE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    PRIMARY_FIELD_NUMBER: _ClassVar[int]
    UNIQUE_FIELD_NUMBER: _ClassVar[int]
    invisible: bool
    name: str
    parts: _containers.RepeatedCompositeFieldContainer[Index.Part]
    primary: bool
    unique: bool
    def __init__(self, name: _Optional[str] = ..., primary: bool = ..., unique: bool = ..., parts: _Optional[_Iterable[_Union[Index.Part, _Mapping]]] = ..., invisible: bool = ...) -> None: ...

class KeyRange(_message.Message):
    __slots__ = ["end", "start"]
    END_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    end: bytes
    start: bytes
    def __init__(self, start: _Optional[bytes] = ..., end: _Optional[bytes] = ...) -> None: ...

class Keys(_message.Message):
    __slots__ = ["prefixes", "ranges"]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    prefixes: _containers.RepeatedScalarFieldContainer[bytes]
    ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    def __init__(self, ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., prefixes: _Optional[_Iterable[bytes]] = ...) -> None: ...

class Lack(_message.Message):
    __slots__ = ["database", "reason", "remedy", "table"]
    DATABASE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    REMEDY_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    database: str
    reason: str
    remedy: str
    table: str
    def __init__(self, database: _Optional[str] = ..., table: _Optional[str] = ..., reason: _Optional[str] = ..., remedy: _Optional[str] = ...) -> None: ...

class ListChange(_message.Message):
    __slots__ = ["digest", "history_lost", "kept", "left_out", "left_out_count", "new_tables_wait", "newly_sent", "newly_sent_count", "newly_waiting"]
    DIGEST_FIELD_NUMBER: _ClassVar[int]
    HISTORY_LOST_FIELD_NUMBER: _ClassVar[int]
    KEPT_FIELD_NUMBER: _ClassVar[int]
    LEFT_OUT_COUNT_FIELD_NUMBER: _ClassVar[int]
    LEFT_OUT_FIELD_NUMBER: _ClassVar[int]
    NEWLY_SENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    NEWLY_SENT_FIELD_NUMBER: _ClassVar[int]
    NEWLY_WAITING_FIELD_NUMBER: _ClassVar[int]
    NEW_TABLES_WAIT_FIELD_NUMBER: _ClassVar[int]
    digest: str
    history_lost: bool
    kept: str
    left_out: _containers.RepeatedScalarFieldContainer[str]
    left_out_count: int
    new_tables_wait: bool
    newly_sent: _containers.RepeatedScalarFieldContainer[str]
    newly_sent_count: int
    newly_waiting: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, newly_sent: _Optional[_Iterable[str]] = ..., newly_sent_count: _Optional[int] = ..., new_tables_wait: bool = ..., history_lost: bool = ..., newly_waiting: _Optional[_Iterable[str]] = ..., digest: _Optional[str] = ..., left_out: _Optional[_Iterable[str]] = ..., left_out_count: _Optional[int] = ..., kept: _Optional[str] = ...) -> None: ...

class ListSubscriptionsRequest(_message.Message):
    __slots__ = ["await_pullers"]
    AWAIT_PULLERS_FIELD_NUMBER: _ClassVar[int]
    await_pullers: bool
    def __init__(self, await_pullers: bool = ...) -> None: ...

class ListSubscriptionsResponse(_message.Message):
    __slots__ = ["subscriptions"]
    SUBSCRIPTIONS_FIELD_NUMBER: _ClassVar[int]
    subscriptions: _containers.RepeatedCompositeFieldContainer[Subscription]
    def __init__(self, subscriptions: _Optional[_Iterable[_Union[Subscription, _Mapping]]] = ...) -> None: ...

class LossForecast(_message.Message):
    __slots__ = ["advice", "reason", "verdict"]
    class Verdict(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ADVICE_FIELD_NUMBER: _ClassVar[int]
    DOES_NOT_FIT: LossForecast.Verdict
    FITS: LossForecast.Verdict
    REASON_FIELD_NUMBER: _ClassVar[int]
    UNKNOWN: LossForecast.Verdict
    VERDICT_FIELD_NUMBER: _ClassVar[int]
    advice: str
    reason: str
    verdict: LossForecast.Verdict
    def __init__(self, verdict: _Optional[_Union[LossForecast.Verdict, str]] = ..., reason: _Optional[str] = ..., advice: _Optional[str] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ["address", "id", "registrations", "scans_running", "tasks_queued", "unreachable_from"]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    REGISTRATIONS_FIELD_NUMBER: _ClassVar[int]
    SCANS_RUNNING_FIELD_NUMBER: _ClassVar[int]
    TASKS_QUEUED_FIELD_NUMBER: _ClassVar[int]
    UNREACHABLE_FROM_FIELD_NUMBER: _ClassVar[int]
    address: str
    id: int
    registrations: int
    scans_running: int
    tasks_queued: int
    unreachable_from: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, id: _Optional[int] = ..., address: _Optional[str] = ..., unreachable_from: _Optional[_Iterable[str]] = ..., registrations: _Optional[int] = ..., scans_running: _Optional[int] = ..., tasks_queued: _Optional[int] = ...) -> None: ...

class Opened(_message.Message):
    __slots__ = ["edition", "epoch", "generation", "keys", "keys_only", "part", "previous_values", "resume_ts", "session", "snapshot"]
    EDITION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_VALUES_FIELD_NUMBER: _ClassVar[int]
    RESUME_TS_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    edition: int
    epoch: int
    generation: int
    keys: PartKeys
    keys_only: bool
    part: int
    previous_values: bool
    resume_ts: int
    session: int
    snapshot: bool
    def __init__(self, session: _Optional[int] = ..., generation: _Optional[int] = ..., resume_ts: _Optional[int] = ..., snapshot: bool = ..., edition: _Optional[int] = ..., epoch: _Optional[int] = ..., previous_values: bool = ..., keys_only: bool = ..., part: _Optional[int] = ..., keys: _Optional[_Union[PartKeys, _Mapping]] = ...) -> None: ...

class Pacing(_message.Message):
    __slots__ = ["held_back", "reason", "shards_held_back"]
    HELD_BACK_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    SHARDS_HELD_BACK_FIELD_NUMBER: _ClassVar[int]
    held_back: _containers.RepeatedCompositeFieldContainer[KeyRange]
    reason: str
    shards_held_back: int
    def __init__(self, reason: _Optional[str] = ..., shards_held_back: _Optional[int] = ..., held_back: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ...) -> None: ...

class Part(_message.Message):
    __slots__ = ["checkpoint_ts", "connected", "consumer_delay_seconds", "hashed_ranges", "ranges", "sink", "stalled"]
    CHECKPOINT_TS_FIELD_NUMBER: _ClassVar[int]
    CONNECTED_FIELD_NUMBER: _ClassVar[int]
    CONSUMER_DELAY_SECONDS_FIELD_NUMBER: _ClassVar[int]
    HASHED_RANGES_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    SINK_FIELD_NUMBER: _ClassVar[int]
    STALLED_FIELD_NUMBER: _ClassVar[int]
    checkpoint_ts: int
    connected: bool
    consumer_delay_seconds: float
    hashed_ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    sink: SinkStatus
    stalled: bool
    def __init__(self, ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., hashed_ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., checkpoint_ts: _Optional[int] = ..., connected: bool = ..., sink: _Optional[_Union[SinkStatus, _Mapping]] = ..., consumer_delay_seconds: _Optional[float] = ..., stalled: bool = ...) -> None: ...

class PartKeys(_message.Message):
    __slots__ = ["before_ts", "hashed_ranges", "ids", "part", "parts", "ranges"]
    BEFORE_TS_FIELD_NUMBER: _ClassVar[int]
    HASHED_RANGES_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    before_ts: int
    hashed_ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    ids: _containers.RepeatedScalarFieldContainer[int]
    part: int
    parts: int
    ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    def __init__(self, ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., hashed_ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., part: _Optional[int] = ..., parts: _Optional[int] = ..., before_ts: _Optional[int] = ..., ids: _Optional[_Iterable[int]] = ...) -> None: ...

class Partitioning(_message.Message):
    __slots__ = ["columns", "expression", "method", "partitions"]
    class Method(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Partition(_message.Message):
        __slots__ = ["id", "name", "values"]
        ID_FIELD_NUMBER: _ClassVar[int]
        NAME_FIELD_NUMBER: _ClassVar[int]
        VALUES_FIELD_NUMBER: _ClassVar[int]
        id: int
        name: str
        values: str
        def __init__(self, id: _Optional[int] = ..., name: _Optional[str] = ..., values: _Optional[str] = ...) -> None: ...
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    EXPRESSION_FIELD_NUMBER: _ClassVar[int]
    HASH: Partitioning.Method
    KEY: Partitioning.Method
    LIST: Partitioning.Method
    METHOD_FIELD_NUMBER: _ClassVar[int]
    METHOD_UNSPECIFIED: Partitioning.Method
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    RANGE: Partitioning.Method
    columns: _containers.RepeatedScalarFieldContainer[str]
    expression: str
    method: Partitioning.Method
    partitions: _containers.RepeatedCompositeFieldContainer[Partitioning.Partition]
    def __init__(self, method: _Optional[_Union[Partitioning.Method, str]] = ..., expression: _Optional[str] = ..., columns: _Optional[_Iterable[str]] = ..., partitions: _Optional[_Iterable[_Union[Partitioning.Partition, _Mapping]]] = ...) -> None: ...

class PassedKey(_message.Message):
    __slots__ = ["key", "ts"]
    KEY_FIELD_NUMBER: _ClassVar[int]
    TS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    ts: int
    def __init__(self, key: _Optional[bytes] = ..., ts: _Optional[int] = ...) -> None: ...

class Protection(_message.Message):
    __slots__ = ["takeover_seconds", "unprotected_shards"]
    TAKEOVER_SECONDS_FIELD_NUMBER: _ClassVar[int]
    UNPROTECTED_SHARDS_FIELD_NUMBER: _ClassVar[int]
    takeover_seconds: float
    unprotected_shards: int
    def __init__(self, unprotected_shards: _Optional[int] = ..., takeover_seconds: _Optional[float] = ...) -> None: ...

class PullerStatus(_message.Message):
    __slots__ = ["address", "changes_per_second", "disk_error", "draining", "error", "etcd_delay_seconds", "etcd_error", "headroom", "log_disk_bytes", "log_memory_bytes", "protection", "resolved_ts", "shards", "slow", "standby_shards", "standby_shortage", "version", "zone", "zone_traffic"]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    CHANGES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    DISK_ERROR_FIELD_NUMBER: _ClassVar[int]
    DRAINING_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ETCD_DELAY_SECONDS_FIELD_NUMBER: _ClassVar[int]
    ETCD_ERROR_FIELD_NUMBER: _ClassVar[int]
    HEADROOM_FIELD_NUMBER: _ClassVar[int]
    LOG_DISK_BYTES_FIELD_NUMBER: _ClassVar[int]
    LOG_MEMORY_BYTES_FIELD_NUMBER: _ClassVar[int]
    PROTECTION_FIELD_NUMBER: _ClassVar[int]
    RESOLVED_TS_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    SLOW_FIELD_NUMBER: _ClassVar[int]
    STANDBY_SHARDS_FIELD_NUMBER: _ClassVar[int]
    STANDBY_SHORTAGE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    ZONE_TRAFFIC_FIELD_NUMBER: _ClassVar[int]
    address: str
    changes_per_second: float
    disk_error: str
    draining: bool
    error: str
    etcd_delay_seconds: float
    etcd_error: str
    headroom: Headroom
    log_disk_bytes: int
    log_memory_bytes: int
    protection: Protection
    resolved_ts: int
    shards: ShardCounts
    slow: str
    standby_shards: ShardCounts
    standby_shortage: str
    version: str
    zone: str
    zone_traffic: ZoneTraffic
    def __init__(self, address: _Optional[str] = ..., version: _Optional[str] = ..., draining: bool = ..., error: _Optional[str] = ..., shards: _Optional[_Union[ShardCounts, _Mapping]] = ..., resolved_ts: _Optional[int] = ..., changes_per_second: _Optional[float] = ..., log_memory_bytes: _Optional[int] = ..., log_disk_bytes: _Optional[int] = ..., disk_error: _Optional[str] = ..., headroom: _Optional[_Union[Headroom, _Mapping]] = ..., etcd_error: _Optional[str] = ..., etcd_delay_seconds: _Optional[float] = ..., zone: _Optional[str] = ..., protection: _Optional[_Union[Protection, _Mapping]] = ..., standby_shards: _Optional[_Union[ShardCounts, _Mapping]] = ..., standby_shortage: _Optional[str] = ..., slow: _Optional[str] = ..., zone_traffic: _Optional[_Union[ZoneTraffic, _Mapping]] = ...) -> None: ...

class QueueStatus(_message.Message):
    __slots__ = ["oldest_wait_seconds", "queued", "running"]
    CLASS_FIELD_NUMBER: _ClassVar[int]
    OLDEST_WAIT_SECONDS_FIELD_NUMBER: _ClassVar[int]
    QUEUED_FIELD_NUMBER: _ClassVar[int]
    RUNNING_FIELD_NUMBER: _ClassVar[int]
    oldest_wait_seconds: float
    queued: int
    running: int
    def __init__(self, queued: _Optional[int] = ..., running: _Optional[int] = ..., oldest_wait_seconds: _Optional[float] = ..., **kwargs) -> None: ...

class Rewind(_message.Message):
    __slots__ = ["ranges", "ts"]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    TS_FIELD_NUMBER: _ClassVar[int]
    ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    ts: int
    def __init__(self, ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., ts: _Optional[int] = ...) -> None: ...

class Row(_message.Message):
    __slots__ = ["commit_ts", "key", "op", "partition_id", "previous_values", "start_ts", "table_id", "values"]
    class Op(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    COMMIT_TS_FIELD_NUMBER: _ClassVar[int]
    DELETE: Row.Op
    INSERT: Row.Op
    KEY_FIELD_NUMBER: _ClassVar[int]
    OP_FIELD_NUMBER: _ClassVar[int]
    OP_UNSPECIFIED: Row.Op
    PARTITION_ID_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_VALUES_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT: Row.Op
    START_TS_FIELD_NUMBER: _ClassVar[int]
    TABLE_ID_FIELD_NUMBER: _ClassVar[int]
    UPDATE: Row.Op
    VALUES_FIELD_NUMBER: _ClassVar[int]
    commit_ts: int
    key: bytes
    op: Row.Op
    partition_id: int
    previous_values: _containers.RepeatedCompositeFieldContainer[Value]
    start_ts: int
    table_id: int
    values: _containers.RepeatedCompositeFieldContainer[Value]
    def __init__(self, table_id: _Optional[int] = ..., partition_id: _Optional[int] = ..., key: _Optional[bytes] = ..., op: _Optional[_Union[Row.Op, str]] = ..., start_ts: _Optional[int] = ..., commit_ts: _Optional[int] = ..., values: _Optional[_Iterable[_Union[Value, _Mapping]]] = ..., previous_values: _Optional[_Iterable[_Union[Value, _Mapping]]] = ...) -> None: ...

class Rows(_message.Message):
    __slots__ = ["rows"]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    def __init__(self, rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ...) -> None: ...

class Rules(_message.Message):
    __slots__ = ["rules"]
    RULES_FIELD_NUMBER: _ClassVar[int]
    rules: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, rules: _Optional[_Iterable[str]] = ...) -> None: ...

class ScanStatus(_message.Message):
    __slots__ = ["advice", "behind", "bytes", "bytes_estimate", "limit", "pacing", "remedy", "rolling", "rows", "rows_estimate", "seconds_left_estimate", "seconds_since_accepted", "seconds_waiting_for_consumer", "shards_done", "shards_queued", "shards_scanning", "shards_total", "share_done", "shared_with", "underestimated"]
    class Limit(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    ADVICE_FIELD_NUMBER: _ClassVar[int]
    BEHIND_FIELD_NUMBER: _ClassVar[int]
    BYTES_ESTIMATE_FIELD_NUMBER: _ClassVar[int]
    BYTES_FIELD_NUMBER: _ClassVar[int]
    CONSUMER: ScanStatus.Limit
    FEW_SHARDS: ScanStatus.Limit
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    LIMIT_UNSPECIFIED: ScanStatus.Limit
    OTHER_SNAPSHOTS: ScanStatus.Limit
    PACING_FIELD_NUMBER: _ClassVar[int]
    PULLER_CAPACITY: ScanStatus.Limit
    PULLER_MEMORY: ScanStatus.Limit
    REMEDY_FIELD_NUMBER: _ClassVar[int]
    ROLLING_FIELD_NUMBER: _ClassVar[int]
    ROWS_ESTIMATE_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    SCAN_CAP: ScanStatus.Limit
    SCAN_RATE: ScanStatus.Limit
    SECONDS_LEFT_ESTIMATE_FIELD_NUMBER: _ClassVar[int]
    SECONDS_SINCE_ACCEPTED_FIELD_NUMBER: _ClassVar[int]
    SECONDS_WAITING_FOR_CONSUMER_FIELD_NUMBER: _ClassVar[int]
    SHARDS_DONE_FIELD_NUMBER: _ClassVar[int]
    SHARDS_QUEUED_FIELD_NUMBER: _ClassVar[int]
    SHARDS_SCANNING_FIELD_NUMBER: _ClassVar[int]
    SHARDS_TOTAL_FIELD_NUMBER: _ClassVar[int]
    SHARED_WITH_FIELD_NUMBER: _ClassVar[int]
    SHARE_DONE_FIELD_NUMBER: _ClassVar[int]
    UNDERESTIMATED_FIELD_NUMBER: _ClassVar[int]
    advice: str
    behind: _containers.RepeatedScalarFieldContainer[str]
    bytes: int
    bytes_estimate: int
    limit: ScanStatus.Limit
    pacing: Pacing
    remedy: str
    rolling: bool
    rows: int
    rows_estimate: int
    seconds_left_estimate: float
    seconds_since_accepted: float
    seconds_waiting_for_consumer: float
    shards_done: int
    shards_queued: int
    shards_scanning: int
    shards_total: int
    share_done: float
    shared_with: _containers.RepeatedScalarFieldContainer[str]
    underestimated: bool
    def __init__(self, shards_total: _Optional[int] = ..., shards_done: _Optional[int] = ..., shards_queued: _Optional[int] = ..., shards_scanning: _Optional[int] = ..., rows: _Optional[int] = ..., seconds_since_accepted: _Optional[float] = ..., seconds_waiting_for_consumer: _Optional[float] = ..., seconds_left_estimate: _Optional[float] = ..., pacing: _Optional[_Union[Pacing, _Mapping]] = ..., share_done: _Optional[float] = ..., bytes: _Optional[int] = ..., rows_estimate: _Optional[int] = ..., bytes_estimate: _Optional[int] = ..., rolling: bool = ..., advice: _Optional[str] = ..., underestimated: bool = ..., limit: _Optional[_Union[ScanStatus.Limit, str]] = ..., remedy: _Optional[str] = ..., behind: _Optional[_Iterable[str]] = ..., shared_with: _Optional[_Iterable[str]] = ...) -> None: ...

class SchemaChange(_message.Message):
    __slots__ = ["more", "tables", "ts"]
    MORE_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    TS_FIELD_NUMBER: _ClassVar[int]
    more: bool
    tables: _containers.RepeatedCompositeFieldContainer[TableChange]
    ts: int
    def __init__(self, ts: _Optional[int] = ..., tables: _Optional[_Iterable[_Union[TableChange, _Mapping]]] = ..., more: bool = ...) -> None: ...

class SeekSubscriptionRequest(_message.Message):
    __slots__ = ["confirmed", "if_epoch", "name", "preview", "rolling", "snapshot", "ts"]
    CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    IF_EPOCH_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PREVIEW_FIELD_NUMBER: _ClassVar[int]
    ROLLING_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    TS_FIELD_NUMBER: _ClassVar[int]
    confirmed: str
    if_epoch: int
    name: str
    preview: bool
    rolling: bool
    snapshot: bool
    ts: int
    def __init__(self, name: _Optional[str] = ..., ts: _Optional[int] = ..., snapshot: bool = ..., rolling: bool = ..., if_epoch: _Optional[int] = ..., preview: bool = ..., confirmed: _Optional[str] = ...) -> None: ...

class ShardCounts(_message.Message):
    __slots__ = ["catching_up", "live", "queued", "retrying", "total"]
    CATCHING_UP_FIELD_NUMBER: _ClassVar[int]
    LIVE_FIELD_NUMBER: _ClassVar[int]
    QUEUED_FIELD_NUMBER: _ClassVar[int]
    RETRYING_FIELD_NUMBER: _ClassVar[int]
    TOTAL_FIELD_NUMBER: _ClassVar[int]
    catching_up: int
    live: int
    queued: int
    retrying: int
    total: int
    def __init__(self, total: _Optional[int] = ..., live: _Optional[int] = ..., queued: _Optional[int] = ..., catching_up: _Optional[int] = ..., retrying: _Optional[int] = ...) -> None: ...

class ShardStatus(_message.Message):
    __slots__ = ["node_address", "node_id", "puller", "range", "resolved_ts", "shard_id", "tables", "waiting_for"]
    NODE_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    PULLER_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    RESOLVED_TS_FIELD_NUMBER: _ClassVar[int]
    SHARD_ID_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    WAITING_FOR_FIELD_NUMBER: _ClassVar[int]
    node_address: str
    node_id: int
    puller: str
    range: KeyRange
    resolved_ts: int
    shard_id: int
    tables: str
    waiting_for: str
    def __init__(self, shard_id: _Optional[int] = ..., range: _Optional[_Union[KeyRange, _Mapping]] = ..., node_id: _Optional[int] = ..., node_address: _Optional[str] = ..., resolved_ts: _Optional[int] = ..., waiting_for: _Optional[str] = ..., puller: _Optional[str] = ..., tables: _Optional[str] = ...) -> None: ...

class SinkIdentity(_message.Message):
    __slots__ = ["key_schema_name", "mark", "partitions", "place", "shape", "spaced_keys"]
    KEY_SCHEMA_NAME_FIELD_NUMBER: _ClassVar[int]
    MARK_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    PLACE_FIELD_NUMBER: _ClassVar[int]
    SHAPE_FIELD_NUMBER: _ClassVar[int]
    SPACED_KEYS_FIELD_NUMBER: _ClassVar[int]
    key_schema_name: str
    mark: str
    partitions: int
    place: str
    shape: str
    spaced_keys: bool
    def __init__(self, place: _Optional[str] = ..., shape: _Optional[str] = ..., partitions: _Optional[int] = ..., mark: _Optional[str] = ..., key_schema_name: _Optional[str] = ..., spaced_keys: bool = ...) -> None: ...

class SinkReceipt(_message.Message):
    __slots__ = ["ends", "epoch", "generation", "sequence", "serial", "session", "ts"]
    ENDS_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    SERIAL_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    TS_FIELD_NUMBER: _ClassVar[int]
    ends: bytes
    epoch: int
    generation: int
    sequence: int
    serial: int
    session: int
    ts: int
    def __init__(self, epoch: _Optional[int] = ..., session: _Optional[int] = ..., serial: _Optional[int] = ..., ts: _Optional[int] = ..., generation: _Optional[int] = ..., sequence: _Optional[int] = ..., ends: _Optional[bytes] = ...) -> None: ...

class SinkReceipts(_message.Message):
    __slots__ = ["epoch", "moved_at", "parts"]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    MOVED_AT_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    moved_at: int
    parts: _containers.RepeatedCompositeFieldContainer[SinkReceipt]
    def __init__(self, parts: _Optional[_Iterable[_Union[SinkReceipt, _Mapping]]] = ..., moved_at: _Optional[int] = ..., epoch: _Optional[int] = ...) -> None: ...

class SinkStatus(_message.Message):
    __slots__ = ["audit", "lacks", "last_error", "last_error_time", "mended_rows", "proved_ts", "runner", "state"]
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    AUDIT_FIELD_NUMBER: _ClassVar[int]
    DELIVERING: SinkStatus.State
    LACKS_FIELD_NUMBER: _ClassVar[int]
    LAST_ERROR_FIELD_NUMBER: _ClassVar[int]
    LAST_ERROR_TIME_FIELD_NUMBER: _ClassVar[int]
    MENDED_ROWS_FIELD_NUMBER: _ClassVar[int]
    PROVED_TS_FIELD_NUMBER: _ClassVar[int]
    RETRYING: SinkStatus.State
    RUNNER_FIELD_NUMBER: _ClassVar[int]
    STARTING: SinkStatus.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    STATE_UNSPECIFIED: SinkStatus.State
    STOPPED: SinkStatus.State
    WAITING: SinkStatus.State
    audit: str
    lacks: str
    last_error: str
    last_error_time: _timestamp_pb2.Timestamp
    mended_rows: int
    proved_ts: int
    runner: str
    state: SinkStatus.State
    def __init__(self, state: _Optional[_Union[SinkStatus.State, str]] = ..., runner: _Optional[str] = ..., last_error: _Optional[str] = ..., last_error_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., lacks: _Optional[str] = ..., proved_ts: _Optional[int] = ..., audit: _Optional[str] = ..., mended_rows: _Optional[int] = ...) -> None: ...

class Slice(_message.Message):
    __slots__ = ["pullers", "range"]
    PULLERS_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    pullers: _containers.RepeatedScalarFieldContainer[str]
    range: KeyRange
    def __init__(self, range: _Optional[_Union[KeyRange, _Mapping]] = ..., pullers: _Optional[_Iterable[str]] = ...) -> None: ...

class SnapshotFinished(_message.Message):
    __slots__ = ["snapshot_ts"]
    SNAPSHOT_TS_FIELD_NUMBER: _ClassVar[int]
    snapshot_ts: int
    def __init__(self, snapshot_ts: _Optional[int] = ...) -> None: ...

class SubscribeRequest(_message.Message):
    __slots__ = ["any_part", "last_watermark", "name", "order_by_table", "part", "peek", "position", "protocol", "replaces_session", "session", "transactions", "unless_connected"]
    ANY_PART_FIELD_NUMBER: _ClassVar[int]
    LAST_WATERMARK_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    ORDER_BY_TABLE_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    PEEK_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_FIELD_NUMBER: _ClassVar[int]
    REPLACES_SESSION_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    UNLESS_CONNECTED_FIELD_NUMBER: _ClassVar[int]
    any_part: bool
    last_watermark: int
    name: str
    order_by_table: bool
    part: int
    peek: bool
    position: bytes
    protocol: int
    replaces_session: int
    session: int
    transactions: bool
    unless_connected: bool
    def __init__(self, name: _Optional[str] = ..., part: _Optional[int] = ..., position: _Optional[bytes] = ..., last_watermark: _Optional[int] = ..., session: _Optional[int] = ..., peek: bool = ..., replaces_session: _Optional[int] = ..., unless_connected: bool = ..., protocol: _Optional[int] = ..., transactions: bool = ..., any_part: bool = ..., order_by_table: bool = ...) -> None: ...

class SubscribeResponse(_message.Message):
    __slots__ = ["changes", "checkpoint", "clear", "clear_own", "heartbeat", "opened", "reassigned", "rewind", "rows", "schema_change", "snapshot_finished", "tables", "transactions"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    CLEAR_FIELD_NUMBER: _ClassVar[int]
    CLEAR_OWN_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_FIELD_NUMBER: _ClassVar[int]
    OPENED_FIELD_NUMBER: _ClassVar[int]
    REASSIGNED_FIELD_NUMBER: _ClassVar[int]
    REWIND_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    SCHEMA_CHANGE_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FINISHED_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    changes: Changes
    checkpoint: Checkpoint
    clear: PartKeys
    clear_own: PartKeys
    heartbeat: Heartbeat
    opened: Opened
    reassigned: PartKeys
    rewind: Rewind
    rows: Rows
    schema_change: SchemaChange
    snapshot_finished: SnapshotFinished
    tables: Tables
    transactions: Transactions
    def __init__(self, opened: _Optional[_Union[Opened, _Mapping]] = ..., changes: _Optional[_Union[Changes, _Mapping]] = ..., checkpoint: _Optional[_Union[Checkpoint, _Mapping]] = ..., snapshot_finished: _Optional[_Union[SnapshotFinished, _Mapping]] = ..., rewind: _Optional[_Union[Rewind, _Mapping]] = ..., heartbeat: _Optional[_Union[Heartbeat, _Mapping]] = ..., clear: _Optional[_Union[PartKeys, _Mapping]] = ..., reassigned: _Optional[_Union[PartKeys, _Mapping]] = ..., clear_own: _Optional[_Union[PartKeys, _Mapping]] = ..., rows: _Optional[_Union[Rows, _Mapping]] = ..., tables: _Optional[_Union[Tables, _Mapping]] = ..., schema_change: _Optional[_Union[SchemaChange, _Mapping]] = ..., transactions: _Optional[_Union[Transactions, _Mapping]] = ...) -> None: ...

class Subscription(_message.Message):
    __slots__ = ["awaits_import", "checkpoint_ts", "collector_lifetime_seconds", "create_time", "edition", "effects", "etcd_error", "generation", "hold_expire_time", "if_epoch", "if_revision", "implied_rules", "lack_count", "lacks", "list_change", "now_ts", "over_capacity", "parts", "passed_keys", "protection", "resolved_ts", "scan", "shards", "silent_pullers", "slowest_shards", "spec", "sql_keys_only", "start_ts", "state", "state_reason", "table_count", "table_names", "watermark_ts"]
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    AWAITS_IMPORT_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_TS_FIELD_NUMBER: _ClassVar[int]
    COLLECTOR_LIFETIME_SECONDS_FIELD_NUMBER: _ClassVar[int]
    CREATE_TIME_FIELD_NUMBER: _ClassVar[int]
    EDITION_FIELD_NUMBER: _ClassVar[int]
    EFFECTS_FIELD_NUMBER: _ClassVar[int]
    ETCD_ERROR_FIELD_NUMBER: _ClassVar[int]
    FAILED: Subscription.State
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    HELD: Subscription.State
    HOLD_EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    IF_EPOCH_FIELD_NUMBER: _ClassVar[int]
    IF_REVISION_FIELD_NUMBER: _ClassVar[int]
    IMPLIED_RULES_FIELD_NUMBER: _ClassVar[int]
    LACKS_FIELD_NUMBER: _ClassVar[int]
    LACK_COUNT_FIELD_NUMBER: _ClassVar[int]
    LIST_CHANGE_FIELD_NUMBER: _ClassVar[int]
    NOW_TS_FIELD_NUMBER: _ClassVar[int]
    OVER_CAPACITY_FIELD_NUMBER: _ClassVar[int]
    PARTS_FIELD_NUMBER: _ClassVar[int]
    PASSED_KEYS_FIELD_NUMBER: _ClassVar[int]
    PAUSED: Subscription.State
    PENDING: Subscription.State
    PROTECTION_FIELD_NUMBER: _ClassVar[int]
    RESOLVED_TS_FIELD_NUMBER: _ClassVar[int]
    RUNNING: Subscription.State
    SCANNING: Subscription.State
    SCAN_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    SILENT_PULLERS_FIELD_NUMBER: _ClassVar[int]
    SLOWEST_SHARDS_FIELD_NUMBER: _ClassVar[int]
    SPEC_FIELD_NUMBER: _ClassVar[int]
    SQL_KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    START_TS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    STATE_REASON_FIELD_NUMBER: _ClassVar[int]
    STATE_UNSPECIFIED: Subscription.State
    TABLE_COUNT_FIELD_NUMBER: _ClassVar[int]
    TABLE_NAMES_FIELD_NUMBER: _ClassVar[int]
    WATERMARK_TS_FIELD_NUMBER: _ClassVar[int]
    awaits_import: bool
    checkpoint_ts: int
    collector_lifetime_seconds: float
    create_time: _timestamp_pb2.Timestamp
    edition: int
    effects: Effects
    etcd_error: str
    generation: int
    hold_expire_time: _timestamp_pb2.Timestamp
    if_epoch: int
    if_revision: int
    implied_rules: ImpliedRules
    lack_count: int
    lacks: _containers.RepeatedCompositeFieldContainer[Lack]
    list_change: ListChange
    now_ts: int
    over_capacity: str
    parts: _containers.RepeatedCompositeFieldContainer[Part]
    passed_keys: _containers.RepeatedCompositeFieldContainer[PassedKey]
    protection: Protection
    resolved_ts: int
    scan: ScanStatus
    shards: ShardCounts
    silent_pullers: _containers.RepeatedScalarFieldContainer[str]
    slowest_shards: _containers.RepeatedCompositeFieldContainer[ShardStatus]
    spec: SubscriptionSpec
    sql_keys_only: bool
    start_ts: int
    state: Subscription.State
    state_reason: str
    table_count: int
    table_names: _containers.RepeatedScalarFieldContainer[str]
    watermark_ts: int
    def __init__(self, spec: _Optional[_Union[SubscriptionSpec, _Mapping]] = ..., create_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., start_ts: _Optional[int] = ..., generation: _Optional[int] = ..., edition: _Optional[int] = ..., state: _Optional[_Union[Subscription.State, str]] = ..., state_reason: _Optional[str] = ..., resolved_ts: _Optional[int] = ..., watermark_ts: _Optional[int] = ..., checkpoint_ts: _Optional[int] = ..., now_ts: _Optional[int] = ..., parts: _Optional[_Iterable[_Union[Part, _Mapping]]] = ..., scan: _Optional[_Union[ScanStatus, _Mapping]] = ..., shards: _Optional[_Union[ShardCounts, _Mapping]] = ..., slowest_shards: _Optional[_Iterable[_Union[ShardStatus, _Mapping]]] = ..., hold_expire_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., collector_lifetime_seconds: _Optional[float] = ..., over_capacity: _Optional[str] = ..., passed_keys: _Optional[_Iterable[_Union[PassedKey, _Mapping]]] = ..., awaits_import: bool = ..., lacks: _Optional[_Iterable[_Union[Lack, _Mapping]]] = ..., lack_count: _Optional[int] = ..., silent_pullers: _Optional[_Iterable[str]] = ..., etcd_error: _Optional[str] = ..., protection: _Optional[_Union[Protection, _Mapping]] = ..., table_count: _Optional[int] = ..., table_names: _Optional[_Iterable[str]] = ..., list_change: _Optional[_Union[ListChange, _Mapping]] = ..., if_epoch: _Optional[int] = ..., if_revision: _Optional[int] = ..., sql_keys_only: bool = ..., effects: _Optional[_Union[Effects, _Mapping]] = ..., implied_rules: _Optional[_Union[ImpliedRules, _Mapping]] = ...) -> None: ...

class SubscriptionSpec(_message.Message):
    __slots__ = ["columns", "copy", "copy_by_name", "keys_only", "name", "new_tables", "parts", "prefixes", "previous_values", "priority", "ranges", "renames", "scan_rows_per_second", "sink", "start", "start_ts", "swaps", "tables", "where"]
    class Copy(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Priority(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Renames(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Start(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class Swaps(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    COPY_BY_NAME_FIELD_NUMBER: _ClassVar[int]
    COPY_FIELD_NUMBER: _ClassVar[int]
    COPY_UNSPECIFIED: SubscriptionSpec.Copy
    HIGH: SubscriptionSpec.Priority
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    LOW: SubscriptionSpec.Priority
    NAME_FIELD_NUMBER: _ClassVar[int]
    NEW_TABLES_FIELD_NUMBER: _ClassVar[int]
    NORMAL: SubscriptionSpec.Priority
    NOW: SubscriptionSpec.Start
    OWN: SubscriptionSpec.Copy
    PARTS_FIELD_NUMBER: _ClassVar[int]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_VALUES_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    RENAMES_DROP: SubscriptionSpec.Renames
    RENAMES_FIELD_NUMBER: _ClassVar[int]
    RENAMES_STOP: SubscriptionSpec.Renames
    RENAMES_UNSPECIFIED: SubscriptionSpec.Renames
    ROLLING: SubscriptionSpec.Start
    SCAN_ROWS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    SHARED: SubscriptionSpec.Copy
    SINK_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT: SubscriptionSpec.Start
    START_FIELD_NUMBER: _ClassVar[int]
    START_TS_FIELD_NUMBER: _ClassVar[int]
    SWAPS_ALLOW: SubscriptionSpec.Swaps
    SWAPS_FIELD_NUMBER: _ClassVar[int]
    SWAPS_STOP: SubscriptionSpec.Swaps
    SWAPS_UNSPECIFIED: SubscriptionSpec.Swaps
    TABLES_FIELD_NUMBER: _ClassVar[int]
    TIMESTAMP: SubscriptionSpec.Start
    WHERE_FIELD_NUMBER: _ClassVar[int]
    columns: _containers.RepeatedScalarFieldContainer[str]
    copy: SubscriptionSpec.Copy
    copy_by_name: bool
    keys_only: bool
    name: str
    new_tables: _containers.RepeatedScalarFieldContainer[str]
    parts: int
    prefixes: _containers.RepeatedScalarFieldContainer[bytes]
    previous_values: bool
    priority: SubscriptionSpec.Priority
    ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    renames: SubscriptionSpec.Renames
    scan_rows_per_second: int
    sink: str
    start: SubscriptionSpec.Start
    start_ts: int
    swaps: SubscriptionSpec.Swaps
    tables: _containers.RepeatedScalarFieldContainer[str]
    where: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, name: _Optional[str] = ..., ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., prefixes: _Optional[_Iterable[bytes]] = ..., start: _Optional[_Union[SubscriptionSpec.Start, str]] = ..., start_ts: _Optional[int] = ..., previous_values: bool = ..., parts: _Optional[int] = ..., scan_rows_per_second: _Optional[int] = ..., sink: _Optional[str] = ..., tables: _Optional[_Iterable[str]] = ..., columns: _Optional[_Iterable[str]] = ..., where: _Optional[_Iterable[str]] = ..., copy: _Optional[_Union[SubscriptionSpec.Copy, str]] = ..., copy_by_name: bool = ..., priority: _Optional[_Union[SubscriptionSpec.Priority, str]] = ..., keys_only: bool = ..., new_tables: _Optional[_Iterable[str]] = ..., swaps: _Optional[_Union[SubscriptionSpec.Swaps, str]] = ..., renames: _Optional[_Union[SubscriptionSpec.Renames, str]] = ...) -> None: ...

class Table(_message.Message):
    __slots__ = ["charset", "collation", "columns", "comment", "database", "handle", "id", "indexes", "name", "partitioning", "virtual_columns"]
    class Handle(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    CHARSET_FIELD_NUMBER: _ClassVar[int]
    COLLATION_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    COMMENT_FIELD_NUMBER: _ClassVar[int]
    COMMON: Table.Handle
    DATABASE_FIELD_NUMBER: _ClassVar[int]
    HANDLE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    INDEXES_FIELD_NUMBER: _ClassVar[int]
    INTEGER: Table.Handle
    NAME_FIELD_NUMBER: _ClassVar[int]
    PARTITIONING_FIELD_NUMBER: _ClassVar[int]
    ROW_ID: Table.Handle
    VIRTUAL_COLUMNS_FIELD_NUMBER: _ClassVar[int]
    charset: str
    collation: str
    columns: _containers.RepeatedCompositeFieldContainer[Column]
    comment: str
    database: str
    handle: Table.Handle
    id: int
    indexes: _containers.RepeatedCompositeFieldContainer[Index]
    name: str
    partitioning: Partitioning
    virtual_columns: _containers.RepeatedCompositeFieldContainer[Column]
    def __init__(self, id: _Optional[int] = ..., database: _Optional[str] = ..., name: _Optional[str] = ..., columns: _Optional[_Iterable[_Union[Column, _Mapping]]] = ..., virtual_columns: _Optional[_Iterable[_Union[Column, _Mapping]]] = ..., indexes: _Optional[_Iterable[_Union[Index, _Mapping]]] = ..., handle: _Optional[_Union[Table.Handle, str]] = ..., partitioning: _Optional[_Union[Partitioning, _Mapping]] = ..., charset: _Optional[str] = ..., collation: _Optional[str] = ..., comment: _Optional[str] = ...) -> None: ...

class TableChange(_message.Message):
    __slots__ = ["after", "before", "converted", "dropped_columns", "emptied", "emptied_partitions", "old_rows", "online_change", "overwritten", "removal", "replaced", "snapshot"]
    class Removal(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = []
    class ConvertedEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    AFTER_FIELD_NUMBER: _ClassVar[int]
    BEFORE_FIELD_NUMBER: _ClassVar[int]
    CONVERTED_FIELD_NUMBER: _ClassVar[int]
    DROP: TableChange.Removal
    DROPPED_COLUMNS_FIELD_NUMBER: _ClassVar[int]
    EMPTIED_FIELD_NUMBER: _ClassVar[int]
    EMPTIED_PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    OLD_ROWS_FIELD_NUMBER: _ClassVar[int]
    ONLINE_CHANGE_FIELD_NUMBER: _ClassVar[int]
    OVERWRITTEN_FIELD_NUMBER: _ClassVar[int]
    REMOVAL_FIELD_NUMBER: _ClassVar[int]
    REMOVAL_UNSPECIFIED: TableChange.Removal
    REPLACED_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    TRUNCATE: TableChange.Removal
    after: Table
    before: Table
    converted: _containers.ScalarMap[int, int]
    dropped_columns: _containers.RepeatedScalarFieldContainer[int]
    emptied: bool
    emptied_partitions: _containers.RepeatedScalarFieldContainer[int]
    old_rows: bool
    online_change: bool
    overwritten: bool
    removal: TableChange.Removal
    replaced: bool
    snapshot: bool
    def __init__(self, before: _Optional[_Union[Table, _Mapping]] = ..., after: _Optional[_Union[Table, _Mapping]] = ..., emptied: bool = ..., emptied_partitions: _Optional[_Iterable[int]] = ..., snapshot: bool = ..., overwritten: bool = ..., replaced: bool = ..., old_rows: bool = ..., removal: _Optional[_Union[TableChange.Removal, str]] = ..., converted: _Optional[_Mapping[int, int]] = ..., dropped_columns: _Optional[_Iterable[int]] = ..., online_change: bool = ...) -> None: ...

class Tables(_message.Message):
    __slots__ = ["more", "tables"]
    MORE_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    more: bool
    tables: _containers.RepeatedCompositeFieldContainer[Table]
    def __init__(self, tables: _Optional[_Iterable[_Union[Table, _Mapping]]] = ..., more: bool = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ["changes", "commit_ts", "more", "rows", "start_ts"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    START_TS_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    commit_ts: int
    more: bool
    rows: _containers.RepeatedCompositeFieldContainer[Row]
    start_ts: int
    def __init__(self, changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., rows: _Optional[_Iterable[_Union[Row, _Mapping]]] = ..., start_ts: _Optional[int] = ..., commit_ts: _Optional[int] = ..., more: bool = ...) -> None: ...

class Transactions(_message.Message):
    __slots__ = ["transactions"]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[Transaction]
    def __init__(self, transactions: _Optional[_Iterable[_Union[Transaction, _Mapping]]] = ...) -> None: ...

class UpdateClusterRequest(_message.Message):
    __slots__ = ["scan_cap"]
    SCAN_CAP_FIELD_NUMBER: _ClassVar[int]
    scan_cap: int
    def __init__(self, scan_cap: _Optional[int] = ...) -> None: ...

class UpdateSubscriptionRequest(_message.Message):
    __slots__ = ["changes_only", "copy", "if_epoch", "if_revision", "name", "pass_key", "paused", "preview", "priority", "scan_rows_per_second", "sink", "snapshot"]
    CHANGES_ONLY_FIELD_NUMBER: _ClassVar[int]
    COPY_FIELD_NUMBER: _ClassVar[int]
    IF_EPOCH_FIELD_NUMBER: _ClassVar[int]
    IF_REVISION_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PASS_KEY_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    PREVIEW_FIELD_NUMBER: _ClassVar[int]
    PRIORITY_FIELD_NUMBER: _ClassVar[int]
    SCAN_ROWS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    SINK_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    changes_only: bool
    copy: SubscriptionSpec.Copy
    if_epoch: int
    if_revision: int
    name: str
    pass_key: bytes
    paused: bool
    preview: bool
    priority: SubscriptionSpec.Priority
    scan_rows_per_second: int
    sink: str
    snapshot: bool
    def __init__(self, name: _Optional[str] = ..., paused: bool = ..., scan_rows_per_second: _Optional[int] = ..., sink: _Optional[str] = ..., changes_only: bool = ..., snapshot: bool = ..., pass_key: _Optional[bytes] = ..., copy: _Optional[_Union[SubscriptionSpec.Copy, str]] = ..., if_epoch: _Optional[int] = ..., if_revision: _Optional[int] = ..., priority: _Optional[_Union[SubscriptionSpec.Priority, str]] = ..., preview: bool = ...) -> None: ...

class Value(_message.Message):
    __slots__ = ["binary", "double", "float", "int", "text", "uint"]
    BINARY_FIELD_NUMBER: _ClassVar[int]
    DOUBLE_FIELD_NUMBER: _ClassVar[int]
    FLOAT_FIELD_NUMBER: _ClassVar[int]
    INT_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    UINT_FIELD_NUMBER: _ClassVar[int]
    binary: bytes
    double: float
    float: float
    int: int
    text: str
    uint: int
    def __init__(self, int: _Optional[int] = ..., uint: _Optional[int] = ..., float: _Optional[float] = ..., double: _Optional[float] = ..., text: _Optional[str] = ..., binary: _Optional[bytes] = ...) -> None: ...

class Verification(_message.Message):
    __slots__ = ["activity", "copy_rows", "differences", "done", "equal", "lack_count", "lacks", "more_differences", "repaired", "rescan", "store_rows", "unchecked", "watermark"]
    ACTIVITY_FIELD_NUMBER: _ClassVar[int]
    COPY_ROWS_FIELD_NUMBER: _ClassVar[int]
    DIFFERENCES_FIELD_NUMBER: _ClassVar[int]
    DONE_FIELD_NUMBER: _ClassVar[int]
    EQUAL_FIELD_NUMBER: _ClassVar[int]
    LACKS_FIELD_NUMBER: _ClassVar[int]
    LACK_COUNT_FIELD_NUMBER: _ClassVar[int]
    MORE_DIFFERENCES_FIELD_NUMBER: _ClassVar[int]
    REPAIRED_FIELD_NUMBER: _ClassVar[int]
    RESCAN_FIELD_NUMBER: _ClassVar[int]
    STORE_ROWS_FIELD_NUMBER: _ClassVar[int]
    UNCHECKED_FIELD_NUMBER: _ClassVar[int]
    WATERMARK_FIELD_NUMBER: _ClassVar[int]
    activity: str
    copy_rows: int
    differences: _containers.RepeatedCompositeFieldContainer[Difference]
    done: bool
    equal: bool
    lack_count: int
    lacks: _containers.RepeatedCompositeFieldContainer[Lack]
    more_differences: bool
    repaired: _containers.RepeatedCompositeFieldContainer[Difference]
    rescan: _containers.RepeatedCompositeFieldContainer[KeyRange]
    store_rows: int
    unchecked: _containers.RepeatedScalarFieldContainer[str]
    watermark: int
    def __init__(self, activity: _Optional[str] = ..., watermark: _Optional[int] = ..., store_rows: _Optional[int] = ..., copy_rows: _Optional[int] = ..., done: bool = ..., equal: bool = ..., differences: _Optional[_Iterable[_Union[Difference, _Mapping]]] = ..., more_differences: bool = ..., repaired: _Optional[_Iterable[_Union[Difference, _Mapping]]] = ..., rescan: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., lacks: _Optional[_Iterable[_Union[Lack, _Mapping]]] = ..., lack_count: _Optional[int] = ..., unchecked: _Optional[_Iterable[str]] = ...) -> None: ...

class VerifySubscriptionRequest(_message.Message):
    __slots__ = ["name", "repair"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    REPAIR_FIELD_NUMBER: _ClassVar[int]
    name: str
    repair: bool
    def __init__(self, name: _Optional[str] = ..., repair: bool = ...) -> None: ...

class ZoneTraffic(_message.Message):
    __slots__ = ["changes", "consumers", "pullers", "snapshots", "store"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CONSUMERS_FIELD_NUMBER: _ClassVar[int]
    PULLERS_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOTS_FIELD_NUMBER: _ClassVar[int]
    STORE_FIELD_NUMBER: _ClassVar[int]
    changes: float
    consumers: float
    pullers: float
    snapshots: float
    store: float
    def __init__(self, store: _Optional[float] = ..., pullers: _Optional[float] = ..., consumers: _Optional[float] = ..., snapshots: _Optional[float] = ..., changes: _Optional[float] = ...) -> None: ...

class UnseenRows(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
