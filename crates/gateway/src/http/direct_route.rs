//! Serves a sessionless call or send without the router, whose layers each allocate and copy the request again.
//!
//! The router has the same two routes, and serves the paths that need decoding. See `journal/design/cost-of-a-key.md`.

use std::{pin::pin, sync::Arc};

use axum::{
    http::{Method, request::Parts},
    response::{IntoResponse, Response},
};

use super::{
    components::perform_invocation,
    message::{Context, JsonText},
};
use crate::{Gateway, authentication::Caller};

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct DirectRoute<'a> {
    name: &'a str,
    is_one_way: bool,
    method: &'a str,
}

impl<'a> DirectRoute<'a> {
    pub fn match_request(head: &'a Parts) -> Option<Self> {
        let path = head.uri.path().strip_prefix("/v1/components/")?;
        let (name, path) = path.split_once('/')?;
        let (operation, method) = path.split_once('/')?;
        let is_plain = |segment: &str| !segment.is_empty() && !segment.contains(['/', '%']);
        let is_match = head.method == Method::POST
            && matches!(operation, "call" | "send")
            && is_plain(name)
            && is_plain(method);
        is_match.then_some(Self { name, is_one_way: operation == "send", method })
    }

    pub async fn serve_request(
        &self,
        gateway: &Gateway,
        caller: &Arc<Caller>,
        head: &Parts,
        body: Vec<u8>,
    ) -> Response {
        let request = pin!(async {
            let context = Context::from_head(gateway, caller.clone(), head)?;
            let (method, body) = (self.method.to_owned(), JsonText::new(body.into()));
            perform_invocation(&context, self.name, method, body, self.is_one_way).await
        });
        gateway.run_unless_cut_off(request).await.into_response()
    }
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::*;

    fn create_head(method: Method, path: &str) -> Parts {
        let request = Request::builder().method(method).uri(format!("/v1/components/{path}"));
        request.body(()).unwrap().into_parts().0
    }

    #[test]
    fn only_a_post_to_a_method_with_a_plain_path_bypasses_the_router() {
        for (path, is_one_way) in [("bank/call/pay", false), ("bank/send/pay?x=1", true)] {
            let expected = DirectRoute { name: "bank", is_one_way, method: "pay" };
            assert_eq!(
                DirectRoute::match_request(&create_head(Method::POST, path)),
                Some(expected)
            );
            assert_eq!(DirectRoute::match_request(&create_head(Method::GET, path)), None);
        }
        for path in [
            "a%2Fb/call/pay",
            "bank/call/p%61y",
            "/call/pay",
            "bank/call/",
            "bank/call/pay/",
            "bank/results/pay",
            "bank/resume",
        ] {
            assert_eq!(DirectRoute::match_request(&create_head(Method::POST, path)), None);
        }
    }
}
