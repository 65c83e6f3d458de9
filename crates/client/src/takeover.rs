//! Makes this process the owner of a session.

use vatwork_api::ClientRequest;
use vatwork_types::session::{RequestOptions, SessionOperation};

use crate::{Cleanup, Client, Result, client::generate_process_id, session::OpenedSession};

/// Each attempt has a new process ID, so that no ID becomes the owner twice.
pub(crate) async fn take_over_session(
    client: &Client,
    mut opened: OpenedSession,
    cleanup: Cleanup,
) -> Result<OpenedSession> {
    let session = opened.id;
    while opened.owner != opened.process {
        let process = generate_process_id();
        let operation =
            SessionOperation::TakeOver { previous_owner: opened.owner, skips_sequences: true };
        let has_automatic_cleanup = cleanup == Cleanup::Automatic;
        let options =
            RequestOptions { process, has_automatic_cleanup, ..RequestOptions::default() };
        let response =
            client.send_request(ClientRequest::with_options(session, options, operation)).await?;
        opened = OpenedSession::from_response(response, process)?;
    }
    Ok(opened)
}
