//! Rules for triage outside a cluster, in the forms that the API takes.

use std::sync::Arc;

use super::assignments::Assignments;
use super::plans::{Assignment, PlanList};
use super::{Rules, import, zones};
use crate::tags::Tags;

#[derive(Default)]
pub struct RuleFiles(Rules);

impl RuleFiles {
    /// CSV, or a JSON array.
    pub fn add_tags(&mut self, file: &[u8]) -> Result<(), String> {
        self.0.tags = Arc::new(Tags::from_file(file)?);
        Ok(())
    }

    /// GeoJSON.
    pub fn add_zones(&mut self, file: &[u8]) -> Result<(), String> {
        let (tags, weights) = (self.0.tags.clone(), self.0.weights.clone());
        self.0 =
            Rules { tags, weights, ..Rules::new(0, import::read(file, "zone")?.0, Vec::new()) };
        Ok(())
    }

    /// JSON. Add the zones first.
    pub fn add_priorities(&mut self, file: &[u8]) -> Result<(), String> {
        self.0.weights = convoy_api::read_json(file).map_err(|why| why.to_string())?;
        self.0.weights.check()?;
        let unknown = self.0.weights.risk_zones.iter().find(|it| self.0.zone(it).is_none());
        unknown.map_or(Ok(()), |name| Err(zones::unknown(name).to_string()))
    }

    /// JSON. Add the zones first.
    pub fn add_plans(&mut self, file: &[u8]) -> Result<(), String> {
        let file = file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(file);
        let form =
            |why| format!(r#"{why}; expected JSON in UTF-8 like {{"plans":{{"NAME":{{...}}}}}}"#);
        let PlanList { plans } = convoy_api::read_json(file).map_err(form)?;
        let read = |(name, form): (String, super::plan_form::PlanForm)| {
            let plan = Assignment::try_from(form).map_err(|why| format!("{name}: {why}"))?;
            if let Some(zone) = plan.zones().find(|it| self.0.zone(it).is_none()) {
                return Err(format!("{name}: {}", zones::unknown(zone)));
            }
            Ok((name, plan))
        };
        self.0.plans =
            Assignments::unchanging(plans.into_iter().map(read).collect::<Result<Vec<_>, _>>()?);
        Ok(())
    }

    pub fn finish(self) -> Arc<dyn convoy_triage::Rules> {
        Arc::new(self.0)
    }
}
