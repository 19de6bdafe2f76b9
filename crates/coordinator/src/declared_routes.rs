//! The routes that an operator declares with `--route`.
//!
//! A route that fails to match a call to its service makes a partial trace `complete`, and one that matches too much only
//! leaves a doubt. So text that could be read in two ways gets both readings, and text that no call could match is refused.

use std::net::IpAddr;
use std::str::FromStr;

use backtrail_model::Text;
use backtrail_model::conceal::is_alias;
use backtrail_model::service::answers_to;
use backtrail_proof::Sent;

const USAGE: &str = "give SERVICE or SERVICE=ADDRESS, as in billing=billing.internal:8080";
const BAD_ADDRESS: &str = "an address is one name or IP address, with or without a port; repeat --route for each";

/// An operator's word that a service is reached only by calls that name it, or that dial this address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub service: Text,
    pub address: Option<Text>,
}

/// One value of `--route`, which may list several routes with commas between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RouteList(pub Vec<Route>);

/// The host and the port of an address, which may be written as a URL.
#[derive(Clone, Copy, Debug)]
struct Endpoint<'a> {
    host: &'a str,
    port: Option<&'a str>,
    /// What follows the first slash after the host.
    path: &'a str,
}

impl<'a> Endpoint<'a> {
    fn of(address: &'a str) -> Self {
        // gRPC writes a name as `dns:///billing:443`.
        let rest = address.split_once("://").map_or(address, |(_, rest)| rest.trim_start_matches('/'));
        let (authority, path) = rest.split_once(['/', '?', '#']).unwrap_or((rest, ""));
        let authority = authority.rsplit_once('@').map_or(authority, |(_, authority)| authority);
        let (host, port) = match authority.rsplit_once(':') {
            Some((host, port)) if !host.contains(':') || host.ends_with(']') => (host, Some(port)),
            _ => (authority, None),
        };
        Self { host: host.trim_matches(['[', ']']).trim_end_matches('.'), port, path }
    }

    fn ip(self) -> Option<IpAddr> {
        let without_zone = self.host.split_once('%').map_or(self.host, |(ip, _)| ip);
        without_zone.parse().ok().map(|ip: IpAddr| ip.to_canonical())
    }

    /// An endpoint with no port stands for every port.
    fn may_be(self, other: Self) -> bool {
        let is_same_host =
            self.host.eq_ignore_ascii_case(other.host) || self.ip().is_some_and(|ip| other.ip() == Some(ip));
        is_same_host && self.port.zip(other.port).is_none_or(|(one, other)| one.parse::<u16>() == other.parse())
    }

    fn is_well_formed(self) -> bool {
        let is_in_name = |letter: char| letter.is_alphanumeric() || "-._".contains(letter);
        let is_name =
            self.host.starts_with(is_in_name) && !self.host.starts_with('.') && self.host.chars().all(is_in_name);
        let is_subnet = self.ip().is_some() && self.path.parse::<u8>().is_ok();
        (is_name || self.ip().is_some()) && !is_subnet && self.port.is_none_or(|port| port.parse::<u16>().is_ok())
    }
}

impl Route {
    /// A call that says nothing of its receiver, or has a redacted name for it, may be on any route.
    pub(crate) fn may_carry(&self, call: &Sent) -> bool {
        let Some(target) = call.target.as_deref().filter(|to| !(to.service.is_empty() && to.dialled.is_empty())) else {
            return true;
        };
        [&target.service, &target.dialled].iter().any(|name| is_alias(name.as_bytes()))
            || answers_to(&target.service, &self.service)
            || answers_to(&self.service, &target.service)
            || self.has_address(&target.dialled)
    }

    fn has_address(&self, dialled: &str) -> bool {
        let Some(address) = self.address.as_deref().filter(|_| !dialled.is_empty()) else { return false };
        // Some SDKs join an IPv6 address and its port with no brackets.
        let unbracketed = dialled.rsplit_once(':').map(|(host, port)| Endpoint { host, port: Some(port), path: "" });
        let declared = Endpoint::of(address);
        declared.may_be(Endpoint::of(dialled)) || unbracketed.is_some_and(|dialled| declared.may_be(dialled))
    }
}

/// Whether a call can have dialled the text. A socket's path is taken as it is.
fn is_address(text: &str) -> bool {
    let is_socket = text.starts_with('/') || text.starts_with("unix:");
    !text.contains(|letter: char| letter.is_whitespace() || ";=\"'".contains(letter))
        && (is_socket || Endpoint::of(text).is_well_formed())
}

impl FromStr for Route {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (service, address) = text.split_once('=').map_or((text, None), |(service, to)| (service, Some(to.trim())));
        let service = service.trim();
        if service.is_empty() || service.contains("://") || Endpoint::of(service).ip().is_some() {
            return Err(USAGE);
        }
        if address.is_some_and(|address| !is_address(address)) {
            return Err(BAD_ADDRESS);
        }
        Ok(Self { service: service.into(), address: address.map(Into::into) })
    }
}

impl FromStr for RouteList {
    type Err = &'static str;

    /// In `billing=a,b`, `b` may be a service or a further address of `billing`, so it counts as both.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (mut routes, mut addressed) = (Vec::new(), None::<Text>);
        for item in text.split(',').map(str::trim) {
            let further = addressed.clone().filter(|_| is_address(item));
            let further = further.map(|service| Route { service, address: Some(item.into()) });
            match item.parse::<Route>() {
                Ok(route) if route.address.is_some() => {
                    addressed = Some(route.service.clone());
                    routes.push(route);
                }
                // Nothing but an address is written like this.
                Ok(_) if addressed.is_some() && further.is_none() && item.contains(['*', '[']) => {
                    return Err(BAD_ADDRESS);
                }
                Ok(route) => routes.push(route),
                Err(problem) if further.is_none() => return Err(problem),
                Err(_) => {}
            }
            routes.extend(further);
        }
        Ok(Self(routes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leads_to_billing(declared: &str, dialled: &str) -> bool {
        let RouteList(routes) = declared.parse().unwrap();
        routes.iter().any(|route| route.service == "billing" && route.has_address(dialled))
    }

    #[test]
    fn an_address_is_read_as_it_was_meant() {
        for (declared, dialled) in [
            ("billing=http://billing.internal:8080", "billing.internal:8080"),
            ("billing=https://user@Billing.Internal./v1?x", "billing.internal:443"),
            ("billing=billing.internal:8080/api", "billing.internal:8080"),
            ("billing=dns:///billing.internal:443", "billing.internal:443"),
            ("billing=billing.internal:443", "dns:///billing.internal:443"),
            ("billing=billing.internal:80", "billing.internal"),
            ("billing=10.0.4.7:8080,billing.internal:8080", "billing.internal:8080"),
            ("billing=a, b, 10.0.4.7,mailer=c", "10.0.4.7:1"),
            ("billing=fd00::7", "[fd00::7]:8080"),
            ("billing=fd00::7", "fd00::7:8080"),
            ("billing=[FD00:0::7]:8080", "[fd00::7]:8080"),
            ("billing=10.0.4.7", "[::ffff:10.0.4.7]:8080"),
            ("billing=/run/billing.sock", "/run/billing.sock"),
        ] {
            assert!(leads_to_billing(declared, dialled), "{declared} for {dialled}");
            assert!(!leads_to_billing(declared, "maps.example:443"), "{declared}");
        }
        assert!(!leads_to_billing("billing=billing.internal:8080", "billing.internal:9090"));
        assert!(!leads_to_billing("billing=a,mailer=b,c", "c:80"));
        let RouteList(routes) = "billing=a,mailer".parse().unwrap();
        assert!(routes.contains(&Route { service: "mailer".into(), address: None }));
    }

    #[test]
    fn an_address_that_no_call_could_match_is_refused() {
        for declared in [
            "billing=",
            "=a",
            "billing=*.internal",
            "billing=.internal",
            "billing=10.0.4.0/24",
            "billing=a b",
            "billing=a;mailer=b",
            "billing=a:http",
            "billing=a:8080-8090",
            "billing=a:*",
            "billing=\"a\"",
            "billing=a,*.internal",
            "billing=a,10.0.4.0/24",
            "10.0.4.7:8080=billing",
            "http://billing.internal",
        ] {
            assert!(declared.parse::<RouteList>().is_err(), "{declared}");
        }
    }
}
