//! Which clauses a change or a definition may have. The parser takes those of many dialects.
//!
//! Each is taken apart with no `..`, so a field that a later parser adds does not compile until it is judged. One that is `_` here
//! is obeyed or refused where it is planned, or only says how the statement was spelled.

use ballpark_error::{Code, Error, Result};
use datafusion::sql::sqlparser::ast::{
    AlterTable, CreateTable, CreateTableOptions, CreateView, Delete, FromTable, HiveDistributionStyle,
    IndexColumn, Insert, Merge, OnInsert, OrderByExpr, OrderByOptions, PrimaryKeyConstraint, Statement,
    TableAlias, TableFactor, Update, UpdateTableFromKind, ViewColumnDef,
};

pub const DELETE: &str = "DELETE FROM table [USING tables] [WHERE condition]";
const UPDATE: &str = "UPDATE table SET column = value, ... [FROM tables] [WHERE condition]";
pub const INSERT: &str =
    "INSERT INTO table [(columns)], and then VALUES or a SELECT, and perhaps ON CONFLICT";
pub const MERGE: &str = "MERGE INTO table USING source ON condition, and then WHEN [NOT] MATCHED [BY SOURCE] [AND condition] \
                         THEN UPDATE SET ..., DELETE or INSERT [(columns)] VALUES (...)";
pub const ALTER: &str = "ALTER TABLE name, and then ADD COLUMN name type [DEFAULT constant], DROP COLUMN name, RENAME COLUMN old TO new, \
                         RENAME TO name, ALTER COLUMN name TYPE TIMESTAMP or TIMESTAMPTZ, SET (retention = '18 months' or NULL), \
                         SET (retention = '18 months', max_gap = '31 days'), or \
                         SET (newest_day = '2026-04-01')";
const CREATE_VIEW: &str = "CREATE [OR REPLACE] VIEW name [(columns)] AS SELECT ...";
pub const CREATE_TABLE: &str = "CREATE [OR REPLACE] [TEMPORARY] TABLE [IF NOT EXISTS] name, its columns or AS SELECT, and WITH (options)";

pub fn unsupported(form: &str) -> Error {
    Error::user(Code::Unsupported, format!("this statement has more than is supported, which is {form}"))
}

/// The other kinds are taken apart where they are planned.
pub fn require_understood(statement: &Statement) -> Result<()> {
    let (is_understood, form) = match statement {
        Statement::Delete(it) => (is_plain_delete(it), DELETE),
        Statement::Update(it) => (is_plain_update(it), UPDATE),
        Statement::Insert(it) => (is_plain_insert(it), INSERT),
        Statement::Merge(it) => (is_plain_merge(it), MERGE),
        Statement::AlterTable(it) => (is_plain_alter(it), ALTER),
        Statement::CreateView(it) => (is_plain_view(it), CREATE_VIEW),
        Statement::CreateTable(it) => (is_plain_table(it), CREATE_TABLE),
        _ => return Ok(()),
    };
    is_understood.then_some(()).ok_or_else(|| unsupported(form))
}

fn is_plain_delete(delete: &Delete) -> bool {
    matches!(delete, Delete {
        delete_token: _,
        optimizer_hints,
        tables,
        from: FromTable::WithFromKeyword(from),
        using: _,
        selection: _,
        returning: None,
        output: None,
        order_by,
        limit: None,
    } if optimizer_hints.is_empty() && tables.is_empty() && from.len() == 1 && order_by.is_empty())
}

fn is_plain_update(update: &Update) -> bool {
    matches!(update, Update {
        update_token: _,
        optimizer_hints,
        table: _,
        assignments: _,
        from: None | Some(UpdateTableFromKind::AfterSet(_)),
        selection: _,
        returning: None,
        output: None,
        or: None,
        order_by,
        limit: None,
    } if optimizer_hints.is_empty() && order_by.is_empty())
}

fn is_plain_insert(insert: &Insert) -> bool {
    matches!(insert, Insert {
        insert_token: _,
        optimizer_hints,
        or: None,
        ignore: false,
        into: true,
        table: _,
        table_alias,
        columns: _,
        overwrite: false,
        source: _,
        assignments,
        partitioned: None,
        after_columns,
        has_table_keyword: false,
        on: on @ (None | Some(OnInsert::OnConflict(_))),
        returning: None,
        output: None,
        replace_into: false,
        priority: None,
        insert_alias: None,
        settings: None,
        format_clause: None,
        multi_table_insert_type: None,
        multi_table_into_clauses: into_others,
        multi_table_when_clauses: when_others,
        multi_table_else_clause: None,
    } if optimizer_hints.is_empty()
        && (table_alias.is_none() || on.is_some())
        && assignments.is_empty()
        && after_columns.is_empty()
        && into_others.is_empty()
        && when_others.is_empty())
}

fn is_plain_merge(merge: &Merge) -> bool {
    matches!(merge, Merge {
        merge_token: _,
        optimizer_hints,
        into: true,
        table: _,
        source: _,
        on: _,
        clauses,
        output: None,
    } if optimizer_hints.is_empty() && !clauses.is_empty())
}

fn is_plain_alter(alter: &AlterTable) -> bool {
    matches!(
        alter,
        AlterTable {
            name: _,
            if_exists: false,
            only: false,
            operations: _,
            location: None,
            on_cluster: None,
            table_type: None,
            end_token: _,
        }
    )
}

fn is_plain_view(create: &CreateView) -> bool {
    matches!(create, CreateView {
        or_alter: false,
        or_replace: _,
        materialized: false,
        secure: false,
        name: _,
        name_before_not_exists: _,
        columns,
        query: _,
        options: CreateTableOptions::None,
        cluster_by,
        comment: None,
        with_no_schema_binding: false,
        if_not_exists: _,
        temporary: false,
        copy_grants: false,
        to: None,
        params: None,
    } if cluster_by.is_empty()
        && columns.iter().all(|it| matches!(it, ViewColumnDef { name: _, data_type: None, options: None })))
}

pub fn is_plain_table(create: &CreateTable) -> bool {
    matches!(create, CreateTable {
        or_replace,
        temporary: _,
        external: false,
        dynamic: false,
        global: None,
        if_not_exists,
        transient: false,
        volatile: false,
        iceberg: false,
        snapshot: false,
        name: _,
        columns: _,
        constraints: _,
        hive_distribution: HiveDistributionStyle::NONE,
        hive_formats: None,
        table_options: CreateTableOptions::None | CreateTableOptions::With(_),
        file_format: None,
        location: None,
        query: _,
        without_rowid: false,
        like: None,
        clone: None,
        version: None,
        comment: None,
        on_commit: None,
        on_cluster: None,
        primary_key: None,
        order_by: None,
        partition_by: None,
        cluster_by: None,
        clustered_by: None,
        inherits: None,
        partition_of: None,
        for_values: None,
        strict: false,
        copy_grants: false,
        enable_schema_evolution: None,
        change_tracking: None,
        data_retention_time_in_days: None,
        max_data_extension_time_in_days: None,
        default_ddl_collation: None,
        with_aggregation_policy: None,
        with_row_access_policy: None,
        with_storage_lifecycle_policy: None,
        with_tags: None,
        external_volume: None,
        base_location: None,
        catalog: None,
        catalog_sync: None,
        storage_serialization_policy: None,
        target_lag: None,
        warehouse: None,
        refresh_mode: None,
        initialize: None,
        require_user: false,
        diststyle: None,
        distkey: None,
        sortkey: None,
        backup: None,
    } if !(*or_replace && *if_not_exists))
}

/// Whether it is only the name of a table, with at most an alias.
pub fn is_plain_target(table: &TableFactor) -> bool {
    matches!(table, TableFactor::Table {
        name: _,
        alias,
        args: None,
        with_hints,
        version: None,
        with_ordinality: false,
        partitions,
        json_path: None,
        sample: None,
        index_hints,
    } if with_hints.is_empty()
        && partitions.is_empty()
        && index_hints.is_empty()
        && alias.iter().all(|TableAlias { explicit: _, name: _, columns, at }| columns.is_empty() && at.is_none()))
}

pub fn is_plain_key(key: &PrimaryKeyConstraint) -> bool {
    let is_plain = |column: &IndexColumn| {
        matches!(
            column,
            IndexColumn {
                column: OrderByExpr {
                    expr: _,
                    options: OrderByOptions { asc: None, nulls_first: None },
                    with_fill: None
                },
                operator_class: None,
            }
        )
    };
    matches!(key, PrimaryKeyConstraint {
        name: _,
        index_name: None,
        index_type: None,
        columns,
        index_options,
        characteristics: None,
    } if index_options.is_empty() && columns.iter().all(is_plain))
}
