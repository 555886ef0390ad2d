//! Arrow Flight SQL, for ADBC and other clients that want their rows as Arrow.
//!
//! Nothing is kept between calls: a ticket, and a prepared statement's handle, is the SQL itself. So any
//! coordinator can serve it, and it is worth nothing without a token. A query runs within `DoGet`, and ending
//! that call cancels it. Headers such as `ballpark-until` ask for an estimate.
//!
//! A change gets no ticket, which a client may redeem twice or never. It runs within the call that asks for it.

use std::sync::Arc;

use arrow::array::{Array, ArrowPrimitiveType, AsArray, RecordBatch};
use arrow::buffer::Buffer;
use arrow::compute::{CastOptions, cast, cast_with_options};
use arrow::datatypes::{DataType, Field, IntervalMonthDayNanoType, Schema, SchemaRef, TimeUnit};
use arrow::ipc::writer::IpcWriteOptions;
use arrow::util::display::array_value_to_string;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::flight_service_server::FlightServiceServer;
use arrow_flight::sql::metadata::{SqlInfoData, SqlInfoDataBuilder};
use arrow_flight::sql::server::{FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::{self, ProstMessageExt, SqlInfo};
use arrow_flight::{
    Action, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo, IpcMessage, SchemaAsIpc, Ticket,
};
use ballpark_cluster::Caller;
use ballpark_error::{Code, Error, Kind};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use prost::Message;
use serde::{Deserialize, Serialize};
use tonic::metadata::MetadataMap;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Status};

use crate::gateway::{Gateway, MAX_SQL_BYTES, check_length, check_sql};
use crate::held::held_pieces;
use crate::instants::zoned_type;
use crate::liveness::ClientLiveness;
use crate::precision::{Precision, SETTINGS};
use crate::whole::{Whole, pieces, sent_columns, widely_known};
use crate::{ipc, text};

const CATALOG: &str = "ballpark";

type Info = Result<Response<FlightInfo>, Status>;
type Rows = Result<Response<BoxStream<'static, Result<FlightData, Status>>>, Status>;
type Asked = Request<FlightDescriptor>;
type Upload = Request<PeekableFlightDataStream>;

#[derive(Clone)]
pub struct Flight(Arc<Gateway>);

/// A prepared statement's handle.
#[derive(Serialize, Deserialize)]
struct Prepared {
    sql: String,
    literals: Vec<String>,
}

impl Prepared {
    fn read(handle: &[u8]) -> Result<Self, Status> {
        let prepared: Self = serde_json::from_slice(handle)
            .map_err(|_| Status::invalid_argument("this is no prepared statement"))?;
        check_sql(&prepared.sql).map(|()| prepared).map_err(status)
    }

    fn handle(&self) -> Bytes {
        serde_json::to_vec(self).expect("strings can be written to memory").into()
    }

    fn bound(&self) -> Result<String, Status> {
        if self.literals.len() > text::parameter_count(&self.sql) {
            return Err(Status::invalid_argument(
                "more values came than the SQL has parameters, written $1, $2 and so on",
            ));
        }
        text::bind(&self.sql, &self.literals).map_err(status)
    }
}

impl Flight {
    /// Every call needs a token, which is checked before any of the call's messages is read.
    pub fn service(
        gateway: Arc<Gateway>,
    ) -> InterceptedService<FlightServiceServer<Self>, impl Interceptor + Clone + Send + Sync + use<>> {
        let flight = Self(gateway);
        FlightServiceServer::with_interceptor(flight.clone(), move |request: Request<()>| {
            flight.caller(request.metadata()).map(|_| request)
        })
    }

    fn caller(&self, headers: &MetadataMap) -> Result<Caller, Status> {
        self.0.authenticate(crate::http::bearer(headers.as_ref())).map_err(status)
    }

    /// With their address, for the history.
    fn sender<T>(&self, request: &Request<T>) -> Result<Caller, Status> {
        let address = request.extensions().get().and_then(ClientLiveness::address);
        Ok(Caller { address, ..self.caller(request.metadata())? })
    }

    /// Before anything looks at its words.
    fn check<T>(&self, sql: &str, request: &Request<T>) -> Result<(), Status> {
        let caller = self.sender(request)?;
        check_sql(sql).inspect_err(|error| self.0.audit(&caller, "query", sql).refused(error)).map_err(status)
    }

    async fn describe<T>(&self, sql: &str, request: &Request<T>) -> Result<SchemaRef, Status> {
        let (caller, headers) = (self.sender(request)?, request.metadata());
        self.0
            .describe(sql, precision(self.0.precision(&caller), headers)?, &caller)
            .await
            .map(|columns| sent_columns(&columns))
            .map_err(status)
    }

    async fn plan(&self, sql: String, request: Asked) -> Info {
        self.check(&sql, &request)?;
        if text::changes_tables(&sql) {
            let (headers, extensions, descriptor) = request.into_parts();
            self.run(&sql, Request::from_parts(headers, extensions, ())).await?;
            let info = FlightInfo::new().try_with_schema(&Schema::empty()).map_err(status)?;
            return Ok(Response::new(info.with_descriptor(descriptor)));
        }
        let schema = self.describe(&sql, &request).await?;
        self.info(&schema, sql::TicketStatementQuery { statement_handle: sql.into() }, request)
    }

    async fn run(&self, sql: &str, request: Request<()>) -> Result<Whole, Status> {
        let (headers, liveness) = (request.metadata(), request.extensions().get::<ClientLiveness>().cloned());
        let liveness = liveness.ok_or_else(|| status(Error::bug("a call came without a connection")))?;
        let caller = self.caller(headers)?;
        self.0
            .whole(sql, precision(self.0.precision(&caller), headers)?, &caller, liveness)
            .await
            .map_err(status)
    }

    /// How many rows the statement changed.
    async fn update(&self, sql: &str, request: Upload) -> Result<i64, Status> {
        Ok(self.run(sql, request.map(drop)).await?.changed.unwrap_or(0) as i64)
    }

    fn info(&self, schema: &Schema, ticket: impl ProstMessageExt, request: Asked) -> Info {
        let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(ticket.as_any().encode_to_vec()));
        let info = FlightInfo::new().try_with_schema(schema).map_err(status)?;
        Ok(Response::new(info.with_endpoint(endpoint).with_descriptor(request.into_inner())))
    }
}

#[tonic::async_trait]
impl FlightSqlService for Flight {
    type FlightService = Self;

    async fn get_flight_info_statement(&self, command: sql::CommandStatementQuery, request: Asked) -> Info {
        self.plan(command.query, request).await
    }

    async fn do_get_statement(&self, ticket: sql::TicketStatementQuery, request: Request<Ticket>) -> Rows {
        let sql = String::from_utf8_lossy(&ticket.statement_handle);
        self.check(&sql, &request)?;
        if text::changes_tables(&sql) {
            return Err(Status::invalid_argument("a ticket is for a query, and cannot change anything"));
        }
        let require_welcome = self.0.welcome_check(self.caller(request.metadata())?);
        let whole = self.run(&sql, request.map(drop)).await?;
        let (schema, notice) = (whole.rows.schema(), whole.notice.clone().unwrap_or_default());
        let pieces = held_pieces(whole, self.0.coordinator.clone());
        Ok(send(&schema, pieces.map(move |piece| require_welcome().and(piece)), notice))
    }

    async fn do_put_statement_update(
        &self,
        command: sql::CommandStatementUpdate,
        request: Upload,
    ) -> Result<i64, Status> {
        self.update(&command.query, request).await
    }

    async fn do_action_create_prepared_statement(
        &self,
        action: sql::ActionCreatePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<sql::ActionCreatePreparedStatementResult, Status> {
        self.check(&action.query, &request)?;
        let sql = &action.query;
        let types = self.0.parameter_types(sql, &self.sender(&request)?).await.map_err(status)?;
        let types = Vec::from_iter(types.into_iter().map(|it| Some(it?.data_type)));
        let null =
            |of: &Option<DataType>| Some(text::literal(None, Some(&ballpark_sql::type_name(of.as_ref()?))));
        // The columns may depend on the type of a parameter, or even on its value. They are then told with the answer.
        let columns = match types.iter().map(null).collect::<Option<Vec<_>>>() {
            _ if types.is_empty() => Some(self.describe(sql, &request).await?),
            Some(nulls) => self.describe(&text::bind(sql, &nulls).map_err(status)?, &request).await.ok(),
            None => None,
        };
        let field = |(number, of): (usize, &Option<DataType>)| {
            Field::new(format!("${number}"), of.as_ref().map_or(DataType::Null, widely_known), true)
        };
        let parameter_schema = as_ipc(&Schema::new(Vec::from_iter((1..).zip(&types).map(field))))?;
        let dataset_schema = columns.as_deref().map(as_ipc).transpose()?.unwrap_or_default();
        Ok(sql::ActionCreatePreparedStatementResult {
            prepared_statement_handle: Prepared { sql: action.query, literals: Vec::new() }.handle(),
            dataset_schema,
            parameter_schema,
        })
    }

    async fn do_put_prepared_statement_query(
        &self,
        command: sql::CommandPreparedStatementQuery,
        request: Upload,
    ) -> Result<sql::DoPutPreparedStatementResult, Status> {
        let literals = parameters(&mut request.into_inner()).await?.ok_or_else(not_one_row)?;
        let prepared = Prepared { literals, ..Prepared::read(&command.prepared_statement_handle)? };
        Ok(sql::DoPutPreparedStatementResult { prepared_statement_handle: Some(prepared.handle()) })
    }

    async fn get_flight_info_prepared_statement(
        &self,
        command: sql::CommandPreparedStatementQuery,
        request: Asked,
    ) -> Info {
        self.plan(Prepared::read(&command.prepared_statement_handle)?.bound()?, request).await
    }

    async fn do_put_prepared_statement_update(
        &self,
        command: sql::CommandPreparedStatementUpdate,
        mut request: Upload,
    ) -> Result<i64, Status> {
        let mut prepared = Prepared::read(&command.prepared_statement_handle)?;
        let Some(literals) = parameters(request.get_mut()).await? else { return Ok(0) };
        let has_none = literals.is_empty();
        prepared.literals = literals;
        let sql = prepared.bound()?;
        if has_none {
            require_meant(&sql, &request).map_err(status)?;
        }
        self.update(&sql, request).await
    }

    async fn do_action_close_prepared_statement(
        &self,
        _: sql::ActionClosePreparedStatementRequest,
        _: Request<Action>,
    ) -> Result<(), Status> {
        Ok(())
    }

    async fn get_flight_info_catalogs(&self, command: sql::CommandGetCatalogs, request: Asked) -> Info {
        self.info(&command.into_builder().schema(), command, request)
    }

    async fn do_get_catalogs(&self, command: sql::CommandGetCatalogs, _: Request<Ticket>) -> Rows {
        let mut listing = command.into_builder();
        listing.append(CATALOG);
        Ok(list(listing.build()?))
    }

    async fn get_flight_info_schemas(&self, command: sql::CommandGetDbSchemas, request: Asked) -> Info {
        self.info(&command.clone().into_builder().schema(), command, request)
    }

    async fn do_get_schemas(&self, command: sql::CommandGetDbSchemas, request: Request<Ticket>) -> Rows {
        let mut listing = command.into_builder();
        for schema in
            self.0.listing(&self.caller(request.metadata())?).await.map_err(status)?.namespaces.keys()
        {
            listing.append(CATALOG, schema);
        }
        Ok(list(listing.build()?))
    }

    async fn get_flight_info_tables(&self, command: sql::CommandGetTables, request: Asked) -> Info {
        self.info(&command.clone().into_builder().schema(), command, request)
    }

    async fn do_get_tables(&self, command: sql::CommandGetTables, request: Request<Ticket>) -> Rows {
        let mut listing = command.into_builder();
        for table in self.0.listing(&self.caller(request.metadata())?).await.map_err(status)?.relations {
            let fields = table.schema.fields().iter();
            let fields =
                fields.map(|field| (**field).clone().with_data_type(widely_known(&zoned_type(field))));
            listing.append(
                CATALOG,
                &table.namespace,
                &table.name,
                if table.is_view { "VIEW" } else { "TABLE" },
                &Schema::new(fields.collect::<Vec<_>>()),
            )?;
        }
        Ok(list(listing.build()?))
    }

    async fn get_flight_info_sql_info(&self, command: sql::CommandGetSqlInfo, request: Asked) -> Info {
        self.info(&server_facts().schema(), command, request)
    }

    async fn do_get_sql_info(&self, command: sql::CommandGetSqlInfo, _: Request<Ticket>) -> Rows {
        Ok(list(command.into_builder(&server_facts()).build()?))
    }

    async fn register_sql_info(&self, _: i32, _: &SqlInfo) {}
}

fn as_ipc(schema: &Schema) -> Result<Bytes, Status> {
    let message = IpcMessage::try_from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()));
    Ok(message.map_err(status)?.0)
}

fn precision(usual: Precision, headers: &MetadataMap) -> Result<Precision, Status> {
    let set = |precision: Precision, name: &&str| match headers.get(format!("ballpark-{name}")) {
        Some(value) => precision.with(name, value.to_str().unwrap_or_default()),
        None => Ok(precision),
    };
    SETTINGS.iter().try_fold(usual, set).map_err(status)
}

/// ADBC sends an empty iterator of parameters just as it sends one run with none. Neither can be assumed of a change that
/// adds rows or takes any away. Other drivers prepare every statement, and mean it.
fn require_meant(sql: &str, request: &Upload) -> Result<(), Error> {
    let agent = request.metadata().get("user-agent").and_then(|agent| agent.to_str().ok());
    let is_harmless = match text::verb(sql).as_str() {
        "CREATE" => !text::first_words(sql).any(|word| word == "REPLACE"),
        _ => !text::changes_tables(sql),
    };
    if is_harmless || !agent.is_some_and(|agent| agent.contains("ADBC")) {
        return Ok(());
    }
    let message = "ADBC sends a prepared change with no parameters alike whether it is to run once or never, so it was \
                   not run; run it with execute, or without preparing it";
    Err(Error::user(Code::BadRequest, message))
}

fn not_one_row() -> Status {
    Status::invalid_argument("parameters are bound one row at a time")
}

/// The one row of an upload, as literals, or `None` if it has columns but no row. A driver that binds nothing sends no columns.
async fn parameters(upload: &mut PeekableFlightDataStream) -> Result<Option<Vec<String>>, Status> {
    let (mut schema, mut decoder, mut row, mut bytes) = (None, ipc::Decoder::default(), None, 0);
    while let Some(FlightData { data_header, data_body, .. }) = upload.try_next().await? {
        bytes += data_header.len() + data_body.len();
        if bytes > 4 * MAX_SQL_BYTES {
            return Err(status(Error::user(Code::TooLarge, "these parameters are too long")));
        }
        match &schema {
            _ if data_header.is_empty() => {}
            None => schema = Some(ipc::schema(&data_header).map_err(status)?),
            Some(schema) => {
                match decoder.batch(schema, &data_header, &Buffer::from(data_body)).map_err(status)? {
                    Some(batch) if batch.num_rows() == 0 => {}
                    Some(batch) if batch.num_rows() != 1 || row.is_some() => return Err(not_one_row()),
                    batch => row = batch.or(row),
                }
            }
        }
    }
    // Columns may share a dictionary, so their values may be far longer than the upload.
    let (mut literals, mut all) = (Vec::new(), String::new());
    let Some(row) = row else {
        return Ok(schema.is_none_or(|it| it.fields().is_empty()).then_some(literals));
    };
    for (field, value) in row.schema().fields().iter().zip(row.columns()) {
        if let Some(kind) = ballpark_storage::disguise_of(field) {
            return Err(Status::invalid_argument(format!("a parameter cannot be of the type {kind}")));
        }
        let literal = literal(value).map_err(status)?;
        all += &literal;
        check_length(&all).map_err(status)?;
        literals.push(literal);
    }
    Ok(Some(literals))
}

fn literal(value: &dyn Array) -> Result<String, Error> {
    let sql_type = match value.data_type() {
        DataType::Dictionary(_, plain)
            if plain.is_primitive()
                || plain.is_string()
                || [DataType::Boolean, DataType::Null].contains(plain) =>
        {
            return literal(&cast(value, plain)?);
        }
        // Times are kept in UTC, which is what is left once the zone is taken away.
        DataType::Timestamp(unit, Some(_)) => {
            return Ok(format!(
                "({} AT TIME ZONE 'UTC')",
                literal(&cast(value, &DataType::Timestamp(*unit, None))?)?
            ));
        }
        // This refuses the nanoseconds that a cast of its text would cut off.
        DataType::Timestamp(TimeUnit::Nanosecond, None) => {
            let micros = DataType::Timestamp(TimeUnit::Microsecond, None);
            return literal(&ballpark_storage::convert(&value.slice(0, 1), &micros)?);
        }
        // SQL has no names for these.
        DataType::UInt8 | DataType::UInt16 | DataType::UInt32 => {
            return literal(&cast(value, &DataType::Int64)?);
        }
        DataType::UInt64 => Some("HUGEINT".into()),
        DataType::Float16 => return literal(&cast(value, &DataType::Float32)?),
        DataType::Date64 => return literal(&cast(value, &DataType::Date32)?),
        DataType::Time32(_) | DataType::Time64(_) => Some("TIME".into()),
        DataType::Duration(_) | DataType::Interval(_) => {
            let strictly = CastOptions { safe: false, ..CastOptions::default() };
            let spans = cast_with_options(value, &IntervalMonthDayNanoType::DATA_TYPE, &strictly)?;
            let span = spans.as_primitive::<IntervalMonthDayNanoType>().iter().next().flatten().map(|it| {
                format!("{} months {} days {} microseconds", it.months, it.days, it.nanoseconds / 1000)
            });
            return Ok(text::literal(span.as_deref(), Some("INTERVAL")));
        }
        kind if kind.is_primitive() || *kind == DataType::Boolean => Some(ballpark_sql::type_name(kind)),
        kind if kind.is_string() || kind.is_null() => None,
        kind => {
            return Err(Error::user(Code::Unsupported, format!("a parameter cannot be of the type {kind}")));
        }
    };
    let text = (value.logical_null_count() == 0).then(|| array_value_to_string(value, 0)).transpose()?;
    Ok(text::literal(text.as_deref(), sql_type.as_deref()))
}

fn list(rows: RecordBatch) -> Response<BoxStream<'static, Result<FlightData, Status>>> {
    send(&rows.schema(), pieces(rows), String::new())
}

/// The notice travels as the application metadata of the first message.
fn send(
    schema: &Schema,
    pieces: impl Iterator<Item = Result<RecordBatch, Error>> + Send + 'static,
    notice: String,
) -> Response<BoxStream<'static, Result<FlightData, Status>>> {
    let encoder = FlightDataEncoderBuilder::new().with_metadata(notice.into());
    let encoder = encoder.with_schema(sent_columns(schema));
    let pieces = pieces.map(|piece| piece.map_err(|error| status(error).into()));
    Response::new(encoder.build(futures::stream::iter(pieces)).map_err(Status::from).boxed())
}

fn server_facts() -> SqlInfoData {
    let mut facts = SqlInfoDataBuilder::new();
    facts.append(SqlInfo::FlightSqlServerName, "Ballpark");
    facts.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    facts.append(SqlInfo::FlightSqlServerSql, true);
    facts.append(SqlInfo::FlightSqlServerTransaction, sql::SqlSupportedTransaction::None as i32);
    facts.build().expect("these are plain values")
}

fn status<E: Into<Error>>(error: E) -> Status {
    let Error { kind, code, message } = error.into();
    let code = match (kind, code) {
        (_, Code::Unauthenticated) => tonic::Code::Unauthenticated,
        (_, Code::Forbidden) => tonic::Code::PermissionDenied,
        (_, Code::Cancelled) => tonic::Code::Cancelled,
        // A client may be set to repeat a call that was `Unavailable`.
        (_, Code::OutcomeUnknown | Code::CatalogFull) => tonic::Code::Unknown,
        (_, Code::Timeout) => tonic::Code::DeadlineExceeded,
        (_, Code::UnknownTable) => tonic::Code::NotFound,
        (_, Code::Overloaded | Code::TooLarge | Code::TooManyQueries) => tonic::Code::ResourceExhausted,
        (Kind::User, _) => tonic::Code::InvalidArgument,
        (Kind::Transient, _) => tonic::Code::Unavailable,
        (Kind::Bug, _) => tonic::Code::Internal,
    };
    Status::new(code, message)
}
