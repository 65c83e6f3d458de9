//! One HTTP/1.1 connection. It is minimal because the generator may share cores with the cluster.

use std::{mem::MaybeUninit, ops::Range};

use anyhow::{Context as _, Result, ensure};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

const MAX_HEADER_COUNT: usize = 16;

pub(super) struct Connection {
    stream: TlsStream<TcpStream>,
    buffer: Vec<u8>,
}

impl Connection {
    pub async fn open(connector: &TlsConnector, address: &str) -> Result<Box<Self>> {
        let socket = TcpStream::connect(address)
            .await
            .with_context(|| format!("cannot connect to address={address}"))?;
        socket.set_nodelay(true)?;
        let stream = connector.connect(vatwork_api::TLS_SERVER_NAME.try_into()?, socket).await?;
        Ok(Box::new(Self { stream, buffer: Vec::with_capacity(512) }))
    }

    /// Returns the response's status and body.
    pub async fn send_request(&mut self, request: &[u8]) -> Result<(u16, Vec<u8>)> {
        self.stream.write_all(request).await?;
        self.stream.flush().await?;
        self.buffer.clear();
        loop {
            let byte_count = self.stream.read_buf(&mut self.buffer).await?;
            ensure!(byte_count > 0, "the node closed the connection");
            if let Some((status, body_range)) = parse_head(&self.buffer)?
                && let Some(body) = self.buffer.get(body_range)
            {
                return Ok((status, body.to_vec()));
            }
        }
    }
}

/// Returns the status and the range of the body, once `response` holds the whole head.
fn parse_head(response: &[u8]) -> Result<Option<(u16, Range<usize>)>> {
    let mut headers = [MaybeUninit::uninit(); MAX_HEADER_COUNT];
    let mut head = httparse::Response::new(&mut []);
    let httparse::Status::Complete(head_length) = httparse::ParserConfig::default()
        .parse_response_with_uninit_headers(&mut head, response, &mut headers)?
    else {
        return Ok(None);
    };
    let header = head.headers.iter().find(|line| line.name.eq_ignore_ascii_case("content-length"));
    let body_length: usize =
        str::from_utf8(header.context("the response has no Content-Length")?.value)?.parse()?;
    Ok(head.code.map(|status| (status, head_length..head_length + body_length)))
}
