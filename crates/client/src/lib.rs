//! A client of the HTTP interface.
//!
//! [`ConnectArgs`] makes a [`Client`], which fails over between a cluster's nodes.

mod alerts;
mod choice;
mod clock;
mod connect;
mod export;
mod groups;
mod operate;
mod routes;
mod send;

pub use alerts::{AlertPage, AlertQuery, Start};
pub use clock::Clock;
pub use connect::{Client, ClientError, ConnectArgs};
pub use export::Export;
pub use groups::GroupFold;
pub use reqwest::{Method, RequestBuilder, Response, StatusCode};
pub use send::{Event, Line, Receipt, Rows, SendOptions, SendTally, Sender, Transport};
