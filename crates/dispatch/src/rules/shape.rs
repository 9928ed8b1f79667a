//! A zone's outline, and its GeoJSON form.
//!
//! Edges are straight in longitude and latitude, as RFC 7946 has them, so a zone across the
//! antimeridian is a MultiPolygon cut there.

use convoy_core::Point;
use convoy_triage::legs::{LazyLegIndex, LegIndex, bounds};
use serde::{Deserialize, Serialize};
use serde_json::{Value, from_value};
use utoipa::ToSchema;

pub const POINTS_MAX: usize = 10_000;

type Position = Vec<f64>;
type Ring = Vec<Point>;
/// A polygon's number, and that of one of its rings.
type RingKey = (usize, usize);

/// Positions are `[lon, lat]`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", try_from = "Members")]
pub enum GeoJson {
    Polygon {
        #[schema(value_type = Vec<Vec<Vec<f64>>>)]
        coordinates: Vec<Vec<Position>>,
    },
    MultiPolygon {
        #[schema(value_type = Vec<Vec<Vec<Vec<f64>>>>)]
        coordinates: Vec<Vec<Vec<Position>>>,
    },
    /// Its properties are ignored.
    Feature {
        #[schema(value_type = Geometry)]
        geometry: Box<GeoJson>,
    },
}

/// Positions are `[lon, lat]`.
// For the OpenAPI file, where generators of clients cannot resolve a schema that refers to itself.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type")]
#[expect(dead_code, reason = "it is only a schema")]
enum Geometry {
    Polygon { coordinates: Vec<Vec<Vec<f64>>> },
    MultiPolygon { coordinates: Vec<Vec<Vec<Vec<f64>>>> },
}

/// [`GeoJson`] is read through this, since serde would take a list for a tagged enum.
#[derive(Deserialize)]
struct Members {
    r#type: String,
    coordinates: Option<Value>,
    geometry: Option<Box<GeoJson>>,
}

impl TryFrom<Members> for GeoJson {
    type Error = serde_json::Error;

    fn try_from(Members { r#type, coordinates, geometry }: Members) -> serde_json::Result<Self> {
        use serde::de::Error;
        let coordinates = coordinates.ok_or_else(|| Error::missing_field("coordinates"));
        Ok(match r#type.as_str() {
            "Polygon" => Self::Polygon { coordinates: from_value(coordinates?)? },
            "MultiPolygon" => Self::MultiPolygon { coordinates: from_value(coordinates?)? },
            "Feature" => Self::Feature {
                geometry: geometry.ok_or_else(|| Error::missing_field("geometry"))?,
            },
            other => Err(Error::unknown_variant(other, &["Polygon", "MultiPolygon", "Feature"]))?,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    /// Each is an outer ring and its holes. Rings are closed.
    polygons: Vec<Vec<Ring>>,
    /// The south-west and north-east corners.
    pub bounds: [Point; 2],
    #[serde(skip)]
    edges: LazyLegIndex<RingKey>,
}

pub fn read_points(positions: &[Position]) -> Result<Vec<Point>, &'static str> {
    let point = |position: &Position| match position[..] {
        [lon, lat, ..] if lon.abs() <= 180.0 && lat.abs() <= 90.0 => {
            Ok(Point::from_degrees(lat, lon))
        }
        _ => Err("a position is [lon, lat] in WGS 84 degrees, within 180 and 90"),
    };
    positions.iter().map(point).collect()
}

fn read_ring(positions: &[Position]) -> Result<Ring, String> {
    let ring = read_points(positions)?;
    if ring.len() < 4 || ring.first() != ring.last() {
        return Err("a ring has four or more positions, and its last repeats its first".into());
    }
    let is_long = |edge: &[Point]| (edge[0].lon() - edge[1].lon()).abs() > 180.0;
    if ring.windows(2).any(is_long) {
        return Err("an edge spans over 180 degrees; cut the zone at the antimeridian".into());
    }
    Ok(ring)
}

impl TryFrom<GeoJson> for Shape {
    type Error = String;

    fn try_from(json: GeoJson) -> Result<Self, String> {
        let polygons = match json {
            GeoJson::Polygon { coordinates } => vec![coordinates],
            GeoJson::MultiPolygon { coordinates } => coordinates,
            GeoJson::Feature { geometry } => return Self::try_from(*geometry),
        };
        let read = |rings: &Vec<Vec<Position>>| rings.iter().map(|ring| read_ring(ring)).collect();
        let polygons = polygons.iter().map(read).collect::<Result<Vec<Vec<Ring>>, _>>()?;
        if polygons.is_empty() || polygons.iter().any(Vec::is_empty) {
            return Err("a polygon needs a ring".into());
        }
        let bounds = bounds(polygons.iter().flatten().flatten().copied()).expect("it has a ring");
        let shape = Self { polygons, bounds, edges: LazyLegIndex::default() };
        match shape.points() {
            ..=POINTS_MAX => Ok(shape),
            count => Err(format!("the zone has {count} positions; allowed: up to {POINTS_MAX}")),
        }
    }
}

/// Whether two boxes have a place in common.
fn overlap([low, high]: [Point; 2], [from, to]: [Point; 2]) -> bool {
    (low.lat_e7 <= to.lat_e7 && from.lat_e7 <= high.lat_e7)
        && (low.lon_e7 <= to.lon_e7 && from.lon_e7 <= high.lon_e7)
}

/// Whether a ray eastwards from the point crosses a line an odd number of times.
fn is_crossed_oddly(line: &[Point], point: Point) -> bool {
    let offset = |corner: Point| {
        let less = |a: i32, b: i32| i128::from(a) - i128::from(b);
        (less(corner.lon_e7, point.lon_e7), less(corner.lat_e7, point.lat_e7))
    };
    let crosses = |edge: &&[Point]| {
        let ((x0, y0), (x1, y1)) = (offset(edge[0]), offset(edge[1]));
        (y0 > 0) != (y1 > 0) && (x0 * y1 > x1 * y0) == (y1 > y0)
    };
    line.windows(2).filter(crosses).count() % 2 == 1
}

impl Shape {
    pub fn points(&self) -> usize {
        self.polygons.iter().flatten().map(Vec::len).sum()
    }

    /// The runs of edges that may meet an area, each with its ring.
    fn edges_near(&self, corners: [Point; 2]) -> impl Iterator<Item = (RingKey, &[Point])> {
        let rings = self.polygons.iter().enumerate().flat_map(|(polygon, rings)| {
            rings.iter().enumerate().map(move |(ring, line)| ((polygon, ring), &line[..]))
        });
        let runs = self.edges.get_or_init(|| LegIndex::new(rings)).near(corners);
        runs.map(|(key, run)| (key, &self.polygons[key.0][key.1][run]))
    }

    pub fn contains(&self, point: Point) -> bool {
        if !overlap(self.bounds, [point; 2]) {
            return false;
        }
        let ray = [point, Point { lon_e7: self.bounds[1].lon_e7, ..point }];
        let crossed = self.edges_near(ray).filter(|it| is_crossed_oddly(it.1, point));
        let mut crossed = Vec::from_iter(crossed.map(|it| it.0));
        crossed.sort_unstable();
        // Of one polygon's rings, the outer one must enclose it and no hole may.
        crossed.chunk_by(|a, b| a.0 == b.0).any(|of_polygon| {
            let enclosing = of_polygon.chunk_by(|a, b| a == b).filter(|it| it.len() % 2 == 1);
            enclosing.map(|it| it[0].1).eq([0])
        })
    }

    /// Whether it contains all of the area between two corners or none, unless an edge may pass through.
    pub fn contains_all(&self, corners: [Point; 2]) -> Option<bool> {
        let mut edges = self.edges_near(corners).flat_map(|it| it.1.windows(2));
        let may_pass =
            |edge: &[Point]| bounds(edge.iter().copied()).is_some_and(|it| overlap(it, corners));
        (!edges.any(may_pass)).then(|| self.contains(corners[0]))
    }

    pub fn to_json(&self) -> GeoJson {
        let ring = |ring: &Ring| ring.iter().map(|point| vec![point.lon(), point.lat()]).collect();
        let polygon = |rings: &Vec<Ring>| rings.iter().map(ring).collect();
        match &self.polygons[..] {
            [only] => GeoJson::Polygon { coordinates: polygon(only) },
            all => GeoJson::MultiPolygon { coordinates: all.iter().map(polygon).collect() },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(coordinates: &str) -> Result<Shape, String> {
        let json = format!(r#"{{"type":"Polygon","coordinates":{coordinates}}}"#);
        serde_json::from_str::<GeoJson>(&json).unwrap().try_into()
    }

    #[test]
    fn holes_and_notches_are_outside() {
        let notched = "[[0,0],[10,0],[10,10],[5,6],[0,10],[0,0]]";
        let shape = read(&format!("[{notched},[[1,1],[1,3],[3,3],[3,1],[1,1]]]")).unwrap();
        let contains = |lon, lat| shape.contains(Point::from_degrees(lat, lon));
        assert!(contains(5.0, 5.0) && contains(1.0, 6.0) && contains(9.5, 9.0));
        assert!(!contains(2.0, 2.0) && !contains(5.0, 8.0) && !contains(-1.0, 6.0));
    }

    /// A star of so many corners, which has many edges at each latitude.
    fn star(corners: usize, [lon, lat]: [f64; 2], radius: f64) -> Vec<Position> {
        let corner = |at: usize| {
            let (north, east) = (std::f64::consts::TAU * at as f64 / corners as f64).sin_cos();
            let radius = radius * (1.0 - 0.3 * (at * at % 7) as f64 / 7.0);
            vec![lon + radius * east, lat + radius * north]
        };
        (0..corners).chain([0]).map(corner).collect()
    }

    #[test]
    fn the_index_gives_what_a_walk_round_every_ring_does() {
        let coordinates = vec![
            vec![star(900, [0.0, 0.0], 9.0), star(90, [1.0, 0.0], 4.0), star(9, [-3.0, 0.0], 2.0)],
            vec![star(300, [3.0, 1.0], 3.0)],
        ];
        let shape = Shape::try_from(GeoJson::MultiPolygon { coordinates }).unwrap();
        let walk = |point| {
            let encloses = |ring: &Ring| is_crossed_oddly(ring, point);
            shape.polygons.iter().any(|it| encloses(&it[0]) && !it[1..].iter().any(encloses))
        };
        let at = |cell: i32| {
            Point::from_degrees(f64::from(cell / 100 - 50) / 5.0, f64::from(cell % 100 - 50) / 5.0)
        };
        let corners = shape.polygons.iter().flatten().flatten().copied();
        for point in (0..10_000).map(at).chain(corners) {
            assert_eq!(shape.contains(point), walk(point), "{point:?}");
        }
        let mut plain = [0; 2];
        for cell in (0..9_900).filter(|it| it % 100 < 99) {
            let Some(all) = shape.contains_all([at(cell), at(cell + 101)]) else { continue };
            assert_eq!([0, 1, 100, 101].map(|it| walk(at(cell + it))), [all; 4]);
            plain[usize::from(all)] += 1;
        }
        assert!(plain.iter().all(|it| *it > 500), "{plain:?}");
    }

    #[test]
    fn a_place_in_a_detailed_zone_costs_few_edges() {
        let coordinates = vec![star(POINTS_MAX - 1, [0.0, 0.0], 9.0)];
        let shape = Shape::try_from(GeoJson::Polygon { coordinates }).unwrap();
        let ray = [0.0, 9.0].map(|lon| Point::from_degrees(0.1, lon));
        assert!(shape.edges_near(ray).map(|it| it.1.len()).sum::<usize>() < 100);
    }

    #[test]
    fn malformed_outlines_are_refused() {
        for bad in [
            "[]",
            "[[]]",
            "[[[0,0],[1,0],[1,1],[0,1]]]",
            "[[[0,0],[1],[1,1],[0,0]]]",
            "[[[0,0],[1,91],[1,1],[0,0]]]",
            "[[[179,0],[-179,0],[-179,1],[179,0]]]",
        ] {
            assert!(read(bad).is_err(), "{bad}");
        }
    }
}
